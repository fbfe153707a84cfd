package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** To convert so many digits would take minutes, in which no cancel is seen. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongNumbersTest {
    private static final String NINES = "9".repeat(5_000_000);

    @Test
    void aLiteralIsRefusedBeforeItIsConverted() {
        assertThat(refusalOf(NINES)).isEqualTo(SqlState.NUMERIC_OUT_OF_RANGE);
    }

    @Test
    void soIsAnInterval() {
        assertThat(refusalOf("'%s days'::interval".formatted(NINES))).isEqualTo(SqlState.INVALID_DATETIME_FORMAT);
        assertThat(refusalOf("'P0.%sD'::interval".formatted(NINES))).isEqualTo(SqlState.INVALID_DATETIME_FORMAT);
    }

    private static SqlState refusalOf(String value) {
        var tables = new MemorySnapshot();
        return catchThrowableOfType(
                        SqlException.class,
                        () -> tables.query(((BoundStatement.Query)
                                        StatementBinder.bind("SELECT " + value, tables.catalog(), List.of()))
                                .rows()))
                .state();
    }
}
