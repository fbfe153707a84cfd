package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Postgres;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SubqueryFuzzTest {
    private static final int QUERIES = Integer.getInteger("shunt.fuzz.queries", 1500);

    @Test
    void randomSubqueriesAnswerAsInPostgres() throws SQLException {
        int compared = 0;
        try (Sample sample = Sample.small()) {
            for (int seed = 0; seed < QUERIES; seed++) {
                String sql = new RandomSubqueries(seed).query() + " -- seed " + seed;
                if (canPlan(sample, sql)) {
                    sample.assertSameRows(sql, false);
                    compared++;
                }
            }
        }
        assertThat(compared).isGreaterThan(QUERIES * 95 / 100);
    }

    /** PostgreSQL gives up on a few full joins, when it has simplified their equality away. */
    private static boolean canPlan(Sample sample, String sql) throws SQLException {
        try {
            Postgres.execute(sample.postgres(), "EXPLAIN " + sql);
            return true;
        } catch (SQLException error) {
            if (error.getMessage().contains("FULL JOIN is only supported")) {
                return false;
            }
            throw error;
        }
    }
}
