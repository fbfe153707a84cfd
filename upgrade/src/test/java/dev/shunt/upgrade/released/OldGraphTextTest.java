package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.upgrade.released.ReleasedGraph.SqlFile;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import dev.shunt.upgrade.released.UnfinishedMigration.EditedText;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OldGraphTextTest {
    private static final String KEPT = """
            -- A semicolon; in a comment
            SET TIME ZONE 'UTC';
            CREATE SCHEMA marts; /* and; /* nested; */ too; */
            CREATE TABLE IF NOT EXISTS public.T (id INT PRIMARY KEY, "a;""b" TEXT DEFAULT E'\\';'
              '\\';', c TEXT DEFAULT $x$;$$;$x$ || ';'';\\');  -- rest of the line
            COMMENT ON TABLE t IS 'create view v;';
            """;

    @Test
    void anEditReplacesOnlyItsOwnStatement() {
        var other = new SqlFile("other.sql", "CREATE VIEW w AS SELECT 1");
        var file = new SqlFile(
                "a.sql",
                KEPT
                        + "create or replace view Marts.\"V\" as select 1;\nCREATE MATERIALIZED VIEW last AS SELECT 2 -- no end");

        assertThat(OldGraphText.edited(
                        List.of(file, other),
                        List.of(
                                edit(
                                        "marts.V",
                                        "a.sql",
                                        "COMMENT ON TABLE t IS 'create view v;';\n",
                                        "CREATE VIEW marts.\"V\" AS SELECT 3"),
                                edit("added", "a.sql", "", "CREATE VIEW added AS SELECT 4"))))
                .containsExactly(other, new SqlFile("a.sql", KEPT + """
                        CREATE VIEW marts."V" AS SELECT 3;
                        CREATE MATERIALIZED VIEW last AS SELECT 2; -- no end
                        CREATE VIEW added AS SELECT 4;
                        """));
    }

    @Test
    void aFileGoesWithItsLastDefinition() {
        List<Edit> drops = Stream.of("time zone", "t")
                .map(name -> new Edit(name, Optional.empty(), Optional.empty()))
                .toList();
        assertThat(OldGraphText.edited(List.of(new SqlFile("a.sql", "\uFEFF" + KEPT)), drops))
                .isEmpty();
    }

    private static Edit edit(String name, String path, String leading, String sql) {
        return new Edit(name, Optional.empty(), Optional.of(new EditedText(path, leading, sql, ";\n")));
    }
}
