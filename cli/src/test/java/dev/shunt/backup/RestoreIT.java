package dev.shunt.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.shunt.admin.Backup;
import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of what no migration or COPY would let in. They are written by hand, as some hold what only earlier builds stored. */
class RestoreIT {
    private int format = Format.BACKUP.version();

    @TempDir
    private Path folder;

    private LocalCluster cluster;

    @BeforeEach
    void start() {
        cluster = LocalCluster.start(folder, 1, "--shards", "3", "--memory", "1g");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void rowsAndValuesBeyondTheLimitsComeBackBesideViewsThatFail() throws IOException, SQLException {
        List<String> row = List.of(
                "0",
                "0." + "7".repeat(18_000),
                "[".repeat(1000) + "9".repeat(140_000) + "]".repeat(1000),
                "x".repeat(2_200_000));
        restore("""
                CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC, tree JSONB, body TEXT);
                CREATE VIEW fails_with_the_row AS SELECT 100 / id AS share FROM t;
                CREATE VIEW fails_without_it AS SELECT 100 / count(*) AS share FROM t;
                """, String.join("\t", row) + "\n");
        assertThat(query("TABLE t").equals(List.of(row))).isTrue();
        assertThat(query("TABLE fails_without_it")).containsExactly(List.of("100"));
        assertThatThrownBy(() -> query("TABLE fails_with_the_row")).hasMessageContaining("division by zero");
    }

    @Test
    void sqlThatAnEarlierReleaseMisreadKeepsItsRows() throws IOException, SQLException {
        format = 3;
        restore("""
                CREATE TABLE t (id INT PRIMARY KEY, a INT[]);
                CREATE VIEW v AS SELECT nowhere.t.id, a[2:][1] + 1 AS second FROM t;
                """, "1\t{10,20,30}\n");
        assertThat(query("TABLE v")).containsExactly(List.of("1", "21"));
    }

    @Test
    @Tag("long")
    void aViewThatIsTooLargeToFillIsSetAsideAgain() throws IOException, SQLException {
        restore(
                """
                CREATE TABLE t (id INT PRIMARY KEY, team INT, note TEXT);
                CREATE VIEW total AS SELECT count(*) AS n FROM t;
                CREATE VIEW pairs AS SELECT a.note AS one, b.note AS other, max(a.id + b.id) AS ids
                    FROM t a JOIN t b ON a.team = b.team GROUP BY 1, 2;
                """,
                IntStream.range(0, 300_000)
                        .mapToObj(id -> "%d\t1\tnote %d\n".formatted(id, id))
                        .collect(Collectors.joining()));
        assertThat(query("TABLE total")).containsExactly(List.of("300000"));
        assertThat(query("SELECT name FROM shunt.views")).containsExactlyInAnyOrder(List.of("total"), List.of("pairs"));
        assertThat(query("SHOW TABLES")).hasSize(3);
    }

    @Test
    void defaultsCannotTakeARowBeyondWhatARestoreTakes() {
        var columns = new StringBuilder("id INT PRIMARY KEY");
        var exits = new ArrayList<Integer>();
        for (int column = 0; column < 5; column++) {
            columns.append(", c%d TEXT DEFAULT repeat('x', 1900000)".formatted(column));
            Path graph = cluster.graph("CREATE TABLE t (" + columns + ");");
            exits.add(cluster.shunt("apply", graph.toString(), "--yes").exit());
        }
        assertThat(exits).containsExactly(0, 0, 0, 0, 3);
    }

    @Test
    @Tag("long")
    void aRowThatDefaultsHaveMadeHugeComesBack() throws IOException {
        restore("CREATE TABLE t (id INT PRIMARY KEY, body TEXT);", "1\t" + "x".repeat(13 << 20) + "\n");
    }

    /** The graph has them too, and is sent whole with each migration of the restore. */
    @Test
    @Tag("long")
    void soDoesOneWhoseDefaultsAreSpelledOut() throws IOException {
        String value = "x".repeat(1_900_000);
        restore(
                IntStream.range(0, 5)
                        .mapToObj(column -> ", c%d TEXT DEFAULT '%s'".formatted(column, value))
                        .collect(Collectors.joining("", "CREATE TABLE t (id INT PRIMARY KEY", ");")),
                "1" + ("\t" + value).repeat(5) + "\n");
    }

    @Test
    @Tag("long")
    void soDoesTheLargestThatABackupCanHoldOnANodeThatHasRoomForIt() throws IOException, SQLException {
        cluster.close();
        folder = Files.createDirectory(folder.resolve("larger"));
        cluster = LocalCluster.start(folder, 1, "--shards", "3", "--memory", "3g");
        int length = 64 << 20;
        restore(
                "CREATE TABLE t (id INT PRIMARY KEY, body TEXT);",
                "1\t" + "y".repeat(900_000) + "\n2\t" + "x".repeat(length + 500_000) + "\n");
        assertThat(query("SELECT count(*) FROM t")).containsExactly(List.of("2"));
    }

    @Test
    void jsonOfAnyDepthAndNumbersThatSwellComeBackAndCanBeBackedUpAgain() throws IOException {
        String deep = "{\"a\": [".repeat(30_000) + "]}".repeat(30_000);
        String swelling = "[" + String.join(", ", Collections.nCopies(5_000, "1E-16000")) + "]";
        String rows = "1\t" + deep + "\n2\t" + swelling + "\n";
        restore("CREATE TABLE t (id INT PRIMARY KEY, tree JSONB);", rows);

        Path again = folder.resolve("again");
        LocalCluster.Result result = cluster.shunt("backup", again.toString());
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
        var backup = new BackupFolder(again);
        var lines = new HashSet<String>();
        for (Manifest.Piece piece : backup.check().pieces()) {
            new String(Zstd.decompress(backup.read(piece.file()), (int) piece.bytes()), UTF_8)
                    .lines()
                    .forEach(lines::add);
        }
        assertThat(lines.equals(rows.lines().collect(Collectors.toSet()))).isTrue();
    }

    @Test
    void aCheckFailsForAGraphThatNoRestoreCouldApply() throws IOException {
        String backup = backUp("CREATE TABLE t (id INT PRIMARY KEY, a nonsense);", "1\t1\n");
        assertThat(cluster.shunt("restore", backup).exit()).isNotZero();

        LocalCluster.Result checked = cluster.shunt("restore", backup, "--check");

        assertThat(checked.err()).contains("could not be applied", "nonsense");
        assertThat(checked.exit()).isEqualTo(3);
    }

    private void restore(String graph, String rows) throws IOException {
        LocalCluster.Result result = cluster.shunt("restore", backUp(graph, rows));
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
    }

    private String backUp(String graph, String rows) throws IOException {
        Path path = folder.resolve("backup");
        var backup = new BackupFolder(path);
        backup.claim();
        byte[] text = rows.getBytes(UTF_8);
        var piece =
                new Manifest.Piece("rows-000-000000.tsv.zst", "t", rows.lines().count(), text.length);
        try (OutputStream file = backup.create(piece.file())) {
            file.write(Zstd.compress(text));
        }
        var contents = new Backup.Contents(
                1, 1, List.of(new SourceFile("graph.sql", graph)), Map.of("t", 1), false, Map.of(), List.of());
        backup.finish(
                new Manifest(format, "1", 0, contents, new Backup.Slots(Map.of()), List.of(piece)),
                new MigrationApi.History(List.of()));
        return path.toString();
    }

    private List<List<String>> query(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, sql);
        }
    }
}
