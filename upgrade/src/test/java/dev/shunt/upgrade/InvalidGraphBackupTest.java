package dev.shunt.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Backup;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.text.GraphText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InvalidGraphBackupTest {
    @Test
    void allThatBindsIsRestoredAndTheRestIsNamed() {
        var graph = List.of(new SourceFile("graph.sql", """
      CREATE TABLE sales (id INT PRIMARY KEY);
      CREATE VIEW names AS WITH old AS (SELECT * FROM shops) SELECT id FROM sales;
      CREATE VIEW below AS SELECT * FROM names;
      COMMENT ON TABLE sales IS 'All'
      CREATE VIEW sound AS SELECT count(*) FROM sales;
      """));
        var said = new ArrayList<String>();

        Backup.Contents restored = ReleasedBackup.restate(
                new Backup.Contents(1, 1, graph, Map.of(), false, Map.of(), List.of()), 4, said::add);

        assertThat(new GraphText(restored.graph()).names()).containsExactly("sales", "sound");
        assertThat(said).hasSize(2);
        assertThat(said.getFirst()).contains("names is left out", "\"shops\" does not exist");
        assertThat(said.getLast()).contains("below is left out");
    }

    @Test
    void aDateWithAZoneAfterAHyphenKeepsItsMeaning() {
        String sql = """
            CREATE TABLE t (id INT PRIMARY KEY, since TIMESTAMPTZ DEFAULT '2024-03-05%1$s', till DATE DEFAULT DATE '2024-03-06%1$s');
            CREATE VIEW v AS SELECT count(*) FROM t WHERE since < '2024-03-07%1$s' AND id::text <> '1-05';
            """;
        var graph = List.of(new SourceFile("graph.sql", sql.formatted("-05:00")));

        Backup.Contents restored = ReleasedBackup.restate(
                new Backup.Contents(1, 1, graph, Map.of(), false, Map.of(), List.of()), 4, _ -> {});

        assertThat(restored.graph()).containsExactly(new SourceFile("graph.sql", sql.formatted(" -05:00")));
    }
}
