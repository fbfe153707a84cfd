package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check of a range's bounds sees only each side's failing rows. It must fail the view for just as long as one of them has a partner. */
class FailingBoundsTest {
    private static final String TABLES =
            "CREATE TABLE t (id INT PRIMARY KEY, g INT, n INT); CREATE TABLE u (id INT PRIMARY KEY, g INT, n INT);";

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            t.n BETWEEN u.n AND u.n + 5; u; 2147483647
            t.n BETWEEN u.n - 5 AND u.n + 5; u; -2147483648
            t.n - 5 < u.n AND u.n - 5 < t.n; t; -2147483648
            t.n - 5 < u.n AND u.n - 5 < t.n; u; -2147483648
            """)
    void aViewFailsWhileABadRowHasAPartner(String range, String table, int bad) throws SQLException {
        String other = table.equals("t") ? "u" : "t";
        String view = "CREATE VIEW v AS SELECT count(*) FROM t JOIN u ON t.g = u.g AND " + range;
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("g.sql", TABLES + view)))) {
                rig.mirror(
                        "INSERT INTO t VALUES (1, 1, 7); INSERT INTO u VALUES (1, 1, 6); INSERT INTO %s VALUES (2, 2, %d)"
                                .formatted(table, bad));
                assertThat(rig.read("v")).containsExactly(List.of("1"));

                rig.mirror("INSERT INTO %s VALUES (2, 2, %d)".formatted(other, bad));
                assertThatThrownBy(() -> rig.read("v"))
                        .isInstanceOf(SqlException.class)
                        .hasMessageContaining("out of range");

                rig.mirror("DELETE FROM %s WHERE id = 2".formatted(table));
                assertThat(rig.read("v")).containsExactly(List.of("1"));
            }
        }
    }

    @Test
    void theLatestRowDoesNotFailForARowWithoutAPartner() throws SQLException {
        String view =
                "CREATE VIEW v AS SELECT DISTINCT ON (t.id) share FROM t JOIN (SELECT id, g, 14 / n AS share FROM u) s ON s.g = t.g AND s.id <= t.n ORDER BY t.id, s.id DESC";
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("g.sql", TABLES + view)))) {
                rig.mirror("INSERT INTO t VALUES (1, 1, 5); INSERT INTO u VALUES (1, 1, 7), (2, 2, 0)");

                assertThat(rig.read("v")).containsExactly(List.of("2"));
            }
        }
    }
}
