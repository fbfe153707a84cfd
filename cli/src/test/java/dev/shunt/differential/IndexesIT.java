package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index's life on three nodes. After each step come some writes, and then reads that must use it and equal PostgreSQL's. */
class IndexesIT {
    private static final String TABLES = """
            CREATE TABLE shops (id INT PRIMARY KEY, name TEXT);
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount NUMERIC(8, 2), at TIMESTAMPTZ);
            CREATE TABLE notes (body TEXT);
            """;
    private static final String VIEW = """
            CREATE OR REPLACE VIEW named AS SELECT s.id, name, amount, at < now() AS past
            FROM sales s LEFT JOIN shops ON shops.id = shop WHERE amount > %1$d;
            CREATE OR REPLACE VIEW plain AS SELECT id, shop, amount FROM sales WHERE amount > %1$d;
            """;
    private static final String INDEXES = """
            CREATE INDEX by_name ON named (name, amount DESC);
            CREATE INDEX by_shop ON sales (shop DESC) WHERE amount > 50;
            CREATE INDEX ON plain (shop, amount);
            CREATE INDEX by_number ON notes ((body::int));
            """;
    private static final List<String> READS = List.of(
            "SELECT * FROM named WHERE name = 'shop 1' ORDER BY amount DESC, id DESC LIMIT 50",
            "SELECT * FROM named WHERE name IS NULL AND (amount, id) > (20, 700) ORDER BY amount, id LIMIT 50",
            "SELECT * FROM named ORDER BY name DESC, amount, id LIMIT 300",
            "SELECT count(*), sum(id) FROM sales WHERE shop BETWEEN 2 AND 4 AND amount > 60");

    @TempDir
    Path folder;

    private Connection postgres;
    private int round;

    @Test
    void readsAreRightThroughEditsAFailoverAndARestore() throws Exception {
        String backup = folder.resolve("backup").toString();
        try (Connection oracle = Postgres.shared().freshDatabase()) {
            postgres = oracle;
            Postgres.execute(postgres, TABLES + VIEW.formatted(10));
            try (var cluster = LocalCluster.start(Files.createDirectory(folder.resolve("first")), 3)) {
                int coordinator = cluster.status().coordinator();
                try (Connection shunt = cluster.connect((coordinator + 1) % 3)) {
                    cluster.apply(TABLES + VIEW.formatted(10));
                    inBoth(shunt, "INSERT INTO shops SELECT n, 'shop ' || n FROM generate_series(1, 5) n");
                    inBoth(
                            shunt,
                            "INSERT INTO sales SELECT n, nullif(n % 7, 6), n % 101, '2020-01-01' FROM generate_series(1, 5000) n");
                    cluster.apply(TABLES + VIEW.formatted(10) + INDEXES);
                    writeAndRead(shunt);
                    readWhatNoIndexHas(shunt);

                    cluster.apply(TABLES + VIEW.formatted(30) + INDEXES, "--hold");
                    writeAndRead(shunt);
                    Postgres.execute(postgres, VIEW.formatted(30));
                    for (String sql : READS) {
                        read(shunt, sql.replace("FROM ", "FROM held."), sql);
                    }
                    succeed(cluster.shunt("promote"));
                    writeAndRead(shunt);

                    succeed(cluster.shunt("revert", "--yes"));
                    Postgres.execute(postgres, VIEW.formatted(10));
                    writeAndRead(shunt);

                    cluster.signal("KILL", coordinator);
                    writeAndRead(shunt);
                    succeed(cluster.shunt("backup", backup));
                }
            }
            try (var restored = LocalCluster.start(Files.createDirectory(folder.resolve("second")), 1);
                    Connection shunt = restored.connect(0)) {
                succeed(restored.shunt("restore", backup));
                writeAndRead(shunt);
                succeed(restored.shunt("verify"));

                restored.apply(TABLES + VIEW.formatted(10));
                assertThat(Postgres.query(shunt, "EXPLAIN " + READS.getFirst()).toString())
                        .doesNotContain("Index scan");
                assertThat(Postgres.query(shunt, READS.getFirst()))
                        .isEqualTo(Postgres.query(postgres, READS.getFirst()));
            }
        }
    }

    /** A transaction's own rows, and a row on which an index's expression fails. */
    private void readWhatNoIndexHas(Connection shunt) throws SQLException {
        Postgres.execute(shunt, "BEGIN; INSERT INTO sales VALUES (0, 99, 70)");
        assertThat(Postgres.query(shunt, "SELECT id FROM sales WHERE shop = 99 AND amount > 50"))
                .containsExactly(List.of("0"));
        Postgres.execute(shunt, "ROLLBACK");

        Postgres.execute(shunt, "INSERT INTO notes VALUES ('1'), ('2'), ('2'); FLUSH");
        assertThat(Postgres.query(shunt, "DELETE FROM notes WHERE body::int = 2 RETURNING body"))
                .hasSize(2);
        Postgres.execute(shunt, "INSERT INTO notes VALUES ('three'); FLUSH");
        assertThatThrownBy(() -> Postgres.query(shunt, "SELECT * FROM notes WHERE body::int = 1"))
                .hasMessageContaining("three");
        assertThat(Postgres.query(shunt, "DELETE FROM notes RETURNING body")).hasSize(2);
    }

    private void writeAndRead(Connection shunt) throws SQLException {
        round++;
        inBoth(shunt, """
                INSERT INTO sales SELECT n * %d, n %% 6, n %% 97, '2999-01-01' FROM generate_series(1, 900) n
                ON CONFLICT (id) DO UPDATE SET shop = excluded.shop, amount = excluded.amount, at = excluded.at""".formatted(round));
        inBoth(shunt, "DELETE FROM shops WHERE id = " + (round + 1));
        Postgres.execute(shunt, "FLUSH");
        inBoth(shunt, "DELETE FROM sales WHERE shop = 1 AND amount = " + (90 + round));
        Postgres.execute(shunt, "FLUSH");
        for (String sql : READS) {
            read(shunt, sql, sql);
        }
        // The driver prepares it on the server at its fifth run, and it then outlives each step.
        for (int least = 20; least < 28; least++) {
            assertThat(firstIds(shunt, least)).isNotEmpty().isEqualTo(firstIds(postgres, least));
        }
    }

    private static List<Integer> firstIds(Connection database, int leastAmount) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(
                "SELECT id FROM plain WHERE shop = 2 AND amount >= ? ORDER BY amount, id LIMIT 20")) {
            statement.setInt(1, leastAmount);
            var ids = new ArrayList<Integer>();
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                ids.add(rows.getInt(1));
            }
            return ids;
        }
    }

    private void read(Connection shunt, String sql, String inPostgres) throws SQLException {
        assertThat(Postgres.query(shunt, "EXPLAIN " + sql).toString()).contains("Index scan");
        assertThat(Postgres.query(shunt, sql)).as(sql).isNotEmpty().isEqualTo(Postgres.query(postgres, inPostgres));
    }

    private void inBoth(Connection shunt, String sql) throws SQLException {
        Postgres.execute(shunt, sql);
        Postgres.execute(postgres, sql);
    }

    private static void succeed(LocalCluster.Result result) {
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
    }
}
