package dev.shunt.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MisreadSqlTest {
    private static final SourceFile TABLES = new SourceFile("tables.sql", """
            CREATE TABLE t (id INT PRIMARY KEY, s TEXT, a INT[], j JSONB[], day DATE);
            CREATE TABLE staging.t (id INT PRIMARY KEY);
            CREATE TABLE marts.t (id INT PRIMARY KEY);
            """);

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
id FROM marts.t m WHERE EXISTS (SELECT 1 FROM staging.t WHERE staging.t.id = marts.t.id); id FROM marts.t m WHERE EXISTS (SELECT 1 FROM staging.t WHERE staging.t.id = t.id)
elsewhere."t".*, shunt.public.t.id AS n FROM t AS t; "t".*, t.id AS n FROM t AS t
a[2:][1] + 1 FROM t; (a[2:])[1] + 1 FROM t
t.a[2:][:2][1], j[1]['k'][0] FROM t; ((t.a[2:])[:2])[1], (j[1])['k'][0] FROM t
-array_append(a, a[1:][1])[2:][1] FROM t; -(array_append(a, (a[1:])[1])[2:])[1] FROM t
DISTINCT ON (id) (a || 1)[2:][1] FROM t ORDER BY id; DISTINCT ON (id) ((a || 1)[2:])[1] FROM t ORDER BY id
upper(s) AS s FROM t GROUP BY 1 ORDER BY s COLLATE "C" DESC LIMIT 1; upper(s) AS s FROM t GROUP BY 1 ORDER BY s DESC LIMIT 1
DISTINCT upper(s) AS s FROM t ORDER BY (s) COLLATE "C" LIMIT 1; DISTINCT upper(s) AS s FROM t ORDER BY (s) LIMIT 1
upper(s) AS s FROM (SELECT lower(s) AS s FROM t ORDER BY s COLLATE "C" LIMIT 2) q GROUP BY 1 ORDER BY s COLLATE "C"; upper(s) AS s FROM (SELECT lower(s) AS s FROM t ORDER BY s COLLATE "C" LIMIT 2) q GROUP BY 1 ORDER BY s
substring(s FROM '2' FOR '10'), substring(s, '2', '1') AS kept FROM t; substring(s FROM '2'::int FOR '10'::int), substring(s, '2', '1') AS kept FROM t
id IN (id * 1.5, '1.5') FROM t; (id = ANY (ARRAY[id * 1.5, '1.5'])) FROM t
(id) IN (id * 1.5, '1.5') FROM t; ((id) = ANY (ARRAY[id * 1.5, '1.5'])) FROM t
true = id + 1 NOT IN (id * 1.5, '1.5') FROM t; true = (id + 1 <> ALL (ARRAY[id * 1.5, '1.5'])) FROM t
day = '2024-03-10' AS d, '2024-03-10' + interval '1 day', '2024-03-10' AS s FROM t; day = '2024-03-10' AS d, '2024-03 -10' + interval '1 day', '2024-03-10' AS s FROM t
day - day IN (0) AS d, interval '1 day' IN ('1-2-3', '1-2-3') FROM t; day - day IN (0) AS d, interval '1 day' IN ('1-2 -3', '1-2 -3') FROM t
""")
    void whatAReleaseMisreadIsRefusedUntilItSaysWhatItDid(String written, String meant) {
        assertThatThrownBy(() -> new GraphReader().read(graph(written))).isInstanceOf(SqlException.class);

        MisreadSql.Rewritten rewritten = MisreadSql.rewrite(graph(written));

        assertThat(rewritten.graph()).isEqualTo(graph(meant));
        assertThat(rewritten.rewrites())
                .extracting(MisreadSql.Rewrite::definition)
                .containsOnly("v");
        assertThat(new GraphReader().read(rewritten.graph()).views()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(a[2:])[1], public.t.id, id IN (1, '2') AS found, j[1] -> 'a[1][2]' FROM t",
                "upper(s) AS s FROM t ORDER BY s COLLATE \"C\" LIMIT 1",
                "a[2:][1], missing FROM t",
                "id IN ('x') FROM t",
                "a[2:][1] FROM"
            })
    void validTextStaysAndSoDoesWhatNoReleaseAccepted(String query) {
        assertThat(MisreadSql.rewrite(graph(query))).isEqualTo(new MisreadSql.Rewritten(graph(query), List.of()));
    }

    @Test
    void defaultsAndViewsBelowAMisreadOneAreRewrittenToo() {
        String text = """
                \uFEFF-- a[2:][1] stays in a comment.
                CREATE VIEW below AS SELECT b[1:]
                  [1] FROM above;
                CREATE VIEW above AS SELECT nowhere.u.b FROM u;
                CREATE TABLE u (b INT[], wait INTERVAL DEFAULT '1-2-3')""";

        MisreadSql.Rewritten rewritten = MisreadSql.rewrite(List.of(new SourceFile("all.sql", text)));

        assertThat(rewritten.graph().getFirst().text())
                .isEqualTo(text.replace("b[1:]\n  [1]", "(b[1:])[1]")
                        .replace("nowhere.", "")
                        .replace("1-2-3", "1-2 -3"));
        assertThat(rewritten.rewrites())
                .extracting(MisreadSql.Rewrite::describe)
                .hasSize(3)
                .endsWith(
                        "In below, b[1:] [1] became (b[1:])[1], as an earlier release applied a second subscript to the result of the first.");
    }

    private static List<SourceFile> graph(String query) {
        return List.of(TABLES, new SourceFile("v.sql", "-- A view.\nCREATE VIEW v AS SELECT " + query + ";\n"));
    }
}
