package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A PostgreSQL source at moments that only a test which holds its commits can choose. */
class PostgresSourceTest {
    private static final String TABLES =
            "CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE TABLE u (id INT PRIMARY KEY, v INT);";
    private static final String FILLED = TABLES
            + "CREATE PUBLICATION shunt FOR ALL TABLES; INSERT INTO t VALUES (1, 1); INSERT INTO u VALUES (2, 2)";
    private static final String COPIES_T =
            "SELECT query LIKE 'COPY%public.t %' FROM pg_stat_activity WHERE datname = current_database()";
    private static final String NEXT_SEGMENT = "SELECT pg_logical_emit_message(true, 'filler', ''), pg_switch_wal()";
    private static final String NOTES = """
            CREATE TABLE t (id INT PRIMARY KEY, v SMALLINT, note TEXT);
            CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));""";
    private static final String LARGE_NOTES = """
            CREATE TABLE t (id INT PRIMARY KEY, v INT, note TEXT); ALTER TABLE t ALTER note SET STORAGE EXTERNAL;
            INSERT INTO t VALUES (-1, 1, repeat('a', 3000)), (1, 1, repeat('a', 3000));
            CREATE PUBLICATION shunt FOR TABLE t WHERE (id > 0)""";
    private static final String PARTITIONED = """
            CREATE TABLE t (id INT PRIMARY KEY, v INT, note TEXT) PARTITION BY RANGE (id);
            CREATE TABLE first PARTITION OF t FOR VALUES FROM (0) TO (10);
            CREATE PUBLICATION shunt FOR TABLE t WITH (publish_via_partition_root)""";

    @Test
    void aRowWhoseChangeWasRejectedOutlastsACopy() throws SQLException {
        try (var server = new FollowedServer("""
                CREATE TABLE t (id INT PRIMARY KEY, v INT);
                CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));""", """
                CREATE TABLE t (id INT PRIMARY KEY, v BIGINT); INSERT INTO t VALUES (1, 1); CREATE PUBLICATION shunt FOR TABLE t""")) {
            server.follow("t");
            server.execute("UPDATE t SET v = 5000000000", "VACUUM FULL t");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 1");
        }
    }

    @Test
    void whatCameBeforeAnUnreadableRecordIsCommittedThoughATruncationFollows() throws SQLException {
        try (var server = new FollowedServer(
                "CREATE TABLE t (id INT PRIMARY KEY, v INT);",
                "CREATE TABLE t (id INT PRIMARY KEY, v BIGINT); CREATE PUBLICATION shunt FOR TABLE t")) {
            server.follow("t");
            server.pause();
            server.execute("INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (2, 5000000000)", "TRUNCATE t");
            server.declare("t");
            server.await(State.STOPPED, "cannot read");
            assertThat(server.rows("t")).containsExactly("1 1");
        }
    }

    @Test
    void soIsALargeBacklogWithATruncationOfItsOwnAndTheSourceThenGoesOnWithoutACopy() throws SQLException {
        try (var server = new FollowedServer(NOTES + "CREATE TABLE u (id INT PRIMARY KEY, v INT);", """
                CREATE TABLE t (id INT PRIMARY KEY, v INT, note TEXT); CREATE TABLE u (id INT PRIMARY KEY, v INT);
                INSERT INTO u VALUES (1, 1); CREATE PUBLICATION shunt FOR TABLE t, u""")) {
            server.follow("t", "u");
            server.pause();
            server.execute(
                    "TRUNCATE u; INSERT INTO u VALUES (2, 2)",
                    "INSERT INTO t SELECT n, 1, repeat('a', 1000) FROM generate_series(1, 5000) n",
                    "INSERT INTO u VALUES (3, 3); INSERT INTO t VALUES (0, 70000, '')",
                    "TRUNCATE t",
                    "INSERT INTO t VALUES (1, 2, 'b')");
            declareWithoutRejects(server, "t", "u");
            server.await(State.STOPPED, "cannot read");
            assertThat(server.rows("t")).hasSize(5000);
            assertThat(server.rows("u")).containsExactly("2 2");

            server.declare("t", "u");
            server.awaitSame("t");
            server.awaitSame("u");
            assertThat(server.rows("rejects")).singleElement().asString().contains("change 2 of transaction");
        }
    }

    @Test
    void soIsWhatCameBeforeANewPartition() throws SQLException {
        try (var server = new FollowedServer(NOTES, PARTITIONED)) {
            server.follow("t");
            server.pause();
            server.execute(
                    "INSERT INTO t VALUES (1, 1, 'a')",
                    "INSERT INTO t VALUES (2, 70000, 'a')",
                    "CREATE TABLE later PARTITION OF t FOR VALUES FROM (10) TO (20)",
                    "INSERT INTO t VALUES (11, 1, 'a')");
            declareWithoutRejects(server, "t");
            server.await(State.STOPPED, "change 1 of transaction");
            assertThat(server.rows("t")).containsExactly("1 1 a");

            server.declare("t");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 1 a", "11 1 a");
        }
    }

    @Test
    void soIsWhatCameBeforeARowThatIsTooLargeToBeReceived() throws SQLException {
        try (var server = new FollowedServer(NOTES, PARTITIONED)) {
            server.follow("t");
            server.pause();
            server.execute(
                    "INSERT INTO t VALUES (1, 1, 'a')",
                    "INSERT INTO t SELECT n, 1, repeat('a', %d) FROM generate_series(2, 3) n"
                            .formatted(server.database.maxWriteBytes() / 4),
                    "TRUNCATE t");
            server.declare("t");
            server.await(State.STOPPED, "the server sent a row of");
            assertThat(server.rows("t")).containsExactly("1 1 a");
        }
    }

    @Test
    void butNotWhatCameAfterAChangeThatSentNothing() throws SQLException {
        try (var server = new FollowedServer(NOTES, PARTITIONED + "; INSERT INTO t VALUES (1, 1, 'a')")) {
            server.follow("t");
            server.pause();
            server.execute(
                    "TRUNCATE first", "INSERT INTO t VALUES (2, 1, 'a')", "INSERT INTO t VALUES (3, 70000, 'a')");
            declareWithoutRejects(server, "t");
            server.await(State.STOPPED, "of the copy");
            assertThat(server.rows("t")).containsExactly("1 1 a");
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "A rewritten table is copied again, and nothing is committed until the stream has reached that copy",
            withExceptions = AssertionError.class)
    void whatCameBeforeAnUnreadableRecordIsCommittedThoughARewriteFollows() throws SQLException {
        try (var server = new FollowedServer(NOTES + "CREATE TABLE u (id INT PRIMARY KEY, v INT);", """
                CREATE TABLE t (id INT PRIMARY KEY, v INT, note TEXT); CREATE TABLE u (id INT PRIMARY KEY, v INT);
                INSERT INTO u VALUES (1); CREATE PUBLICATION shunt FOR TABLE t, u""")) {
            server.follow("t", "u");
            server.pause();
            server.execute(
                    "INSERT INTO t VALUES (1, 1, 'a')",
                    "INSERT INTO t VALUES (2, 70000, 'a')",
                    "ALTER TABLE u ALTER v TYPE BIGINT");
            declareWithoutRejects(server, "t", "u");
            server.await(State.STOPPED, "cannot read");
            assertThat(server.rows("t")).containsExactly("1 1 a");
        }
    }

    private static void declareWithoutRejects(FollowedServer server, String... tables) {
        SourceSpec spec = server.spec(Arrays.stream(tables).collect(Collectors.toMap(name -> name, name -> name)));
        server.declare(
                Map.of("source", new SourceSpec(spec.tables(), Optional.empty(), spec.postgres(), spec.kafka())));
    }

    @Test
    void aTimeWithAZoneBecomesUtc() throws SQLException {
        try (var server = new FollowedServer("CREATE TABLE t (id INT PRIMARY KEY, v TIME, w TIME[]);", """
                CREATE TABLE t (id INT PRIMARY KEY, v TIMETZ, w TIMETZ[]); CREATE PUBLICATION shunt FOR TABLE t;
                INSERT INTO t VALUES (1, '10:00+02', '{01:00+05:30}')""")) {
            server.follow("t");
            server.execute("INSERT INTO t VALUES (2, '22:00-05', '{10:00+00}')");
            server.catchUp();
            assertThat(server.rows("t")).containsExactly("1 08:00:00 {19:30:00}", "2 03:00:00 {10:00:00}");
        }
    }

    @Test
    void itDoesNotStreamUntilItsCopyCanBeRead() throws SQLException {
        try (var server = new FollowedServer(TABLES, FILLED)) {
            server.declare("t");
            for (int round = 0; round < 2; round++) {
                String before = server.status().detail();
                server.catchUp();
                eventually(() ->
                        assertThat(server.status().detail()).startsWith("slot").isNotEqualTo(before));
            }
            assertThat(server.status().staleness()).contains("source copying");
            server.await(State.STREAMING, "");
        }
    }

    @Test
    void aTableThatIsRewrittenWhileAnotherIsCopiedIsNotCopiedAsEmpty() throws SQLException {
        try (var server =
                new FollowedServer(TABLES.replaceFirst("v INT", "v TEXT"), FILLED.replaceFirst("v INT", "v TEXT"))) {
            var tried = new AtomicBoolean();
            Set<List<String>> copies = ConcurrentHashMap.newKeySet();
            // So many go to a load while they are being copied.
            server.execute("INSERT INTO t SELECT generate_series(2, 5000), repeat('x', 1000)");
            server.database.beforeLoadedRow(() -> {
                if (!tried.get() && server.query(COPIES_T).contains("t")) {
                    tried.set(true);
                    server.execute("""
                            DO $$ BEGIN LOCK u NOWAIT; ALTER TABLE u ALTER v TYPE BIGINT;
                            EXCEPTION WHEN lock_not_available THEN END $$""");
                }
            });
            server.database.beforeCommit(() -> {
                if (hasWholeCopies(server, 2)) {
                    copies.add(server.rows("u"));
                }
            });
            server.follow("t", "u");
            server.catchUp();
            assertThat(tried).isTrue();
            assertThat(copies).containsExactly(List.of("2 2"));
        }
    }

    @Test
    void anEmptyTableThatIsCopiedAgainMovesOnWithTheOthers() throws SQLException {
        try (var server = new FollowedServer(TABLES, TABLES + "CREATE PUBLICATION shunt FOR TABLE t, u")) {
            server.follow("t", "u");
            server.pause();
            server.execute("VACUUM FULL u", "INSERT INTO t VALUES (1, 1); INSERT INTO u VALUES (1, 1)");
            Set<List<Integer>> sizes = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() ->
                    sizes.add(List.of(server.rows("t").size(), server.rows("u").size())));

            server.declare("t", "u");
            server.awaitSame("t");
            server.awaitSame("u");
            assertThat(sizes).isSubsetOf(List.of(List.of(0, 0), List.of(1, 1)));
        }
    }

    @Test
    void theServerHearsFromASourceThatIsBusy() throws SQLException {
        try (var server = new FollowedServer(TABLES, FILLED)) {
            server.follow("t");
            var busy = new CompletableFuture<Void>();
            var released = new CompletableFuture<Void>();
            server.database.beforeCommit(() -> {
                busy.complete(null);
                released.join();
            });
            try {
                server.execute("TRUNCATE t");
                eventually(() -> assertThat(busy).isDone());
                String lastAnswer = "SELECT reply_time FROM pg_stat_replication WHERE pid IN (SELECT active_pid"
                        + FollowedServer.OWN_SLOTS + ")";
                for (int round = 0; round < 2; round++) {
                    List<String> before = server.query(lastAnswer);
                    eventually(() -> assertThat(server.query(lastAnswer)).isNotEqualTo(before));
                }
            } finally {
                released.complete(null);
            }
            server.awaitSame("t");
        }
    }

    @Test
    void aColumnThatTheServerGainsIsNotMissedInTheChangesBeforeIt() throws SQLException {
        try (var server = new FollowedServer("CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT);", FILLED)) {
            server.declare(Map.of(), List.of("w"));
            server.await(State.STREAMING, "");
            var commits = new AtomicInteger();
            var released = new CompletableFuture<Void>();
            server.database.beforeCommit(() -> {
                if (commits.incrementAndGet() == 3) {
                    throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the run ends while it is behind");
                }
                released.join();
            });
            try {
                server.execute("INSERT INTO t VALUES (2, 2)");
                eventually(() -> assertThat(commits).hasValue(1));
                server.execute(
                        "INSERT INTO t SELECT n, n FROM generate_series(10, 40000) n",
                        "DELETE FROM t",
                        "ALTER TABLE t ADD w INT",
                        "INSERT INTO t VALUES (3, 3, 3)");
            } finally {
                released.complete(null);
            }
            eventually(() -> assertThat(commits).hasValueGreaterThan(3));
            server.declare("t");
            server.awaitSame("t");
        }
    }

    @Test
    void aRowThatEntersTheFilterHasItsLargeValue() throws SQLException {
        try (var server = new FollowedServer(NOTES, LARGE_NOTES)) {
            server.follow("t");
            server.execute("UPDATE t SET id = 2 WHERE id = -1");
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(server.query("TABLE t"));
        }
    }

    @Test
    void aLargeValueIsNotTakenFromARowWhoseLastChangeWasRejected() throws SQLException {
        try (var server = new FollowedServer(NOTES, LARGE_NOTES)) {
            server.follow("t");
            List<String> before = server.rows("t");
            server.execute("DELETE FROM t WHERE id < 0", "UPDATE t SET v = 70000, note = repeat('b', 3000)");
            server.catchUp();
            server.pause();
            server.execute("UPDATE t SET v = 2");
            server.declare("t");
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(before);
            assertThat(server.rows("rejects")).hasSize(2);

            server.execute("UPDATE t SET note = repeat('c', 3000)", "UPDATE t SET v = 3");
            server.awaitSame("t");
        }
    }

    @Test
    void aRowThatIsRejectedInANewCopyStaysAsItWas() throws SQLException {
        try (var server = new FollowedServer(NOTES, LARGE_NOTES)) {
            server.follow("t");
            List<String> before = server.rows("t");
            server.execute(
                    "UPDATE t SET v = 70000, note = repeat('b', 3000)", "VACUUM FULL t", "UPDATE t SET v = 70001");
            eventually(() -> assertThat(server.rows("rejects")).anyMatch(row -> row.contains("of the copy")));
            assertThat(server.rows("t")).isEqualTo(before);

            server.execute("UPDATE t SET v = 2");
            server.catchUp();
            assertThat(server.rows("t")).isEqualTo(before);
        }
    }

    @Test
    void manyRowsThatStayUnreadableCostOneCopy() throws SQLException {
        assertThat(rejectsOfASecondUpdateAfter("v = 70000")).isZero();
    }

    @Test
    void soDoTheyIfTheirLargeValuesHaveChangedToo() throws SQLException {
        assertThat(rejectsOfASecondUpdateAfter("v = 70000, note = 'b'")).isZero();
    }

    @Test
    void amongManyStaleRowsNoneLendsItsOldValueAndOnlyOneThatCanBeMendedCostsACopy() throws SQLException {
        try (var server = new FollowedServer(
                NOTES.replace("note TEXT", "note VARCHAR(3000)"),
                LARGE_NOTES + "; INSERT INTO t SELECT i, 1, repeat('a', 3000) FROM generate_series(2, 601) i")) {
            server.follow("t");
            server.execute(
                    "UPDATE t SET v = 70000, note = repeat('b', 3000) WHERE id > 3",
                    "UPDATE t SET note = repeat('b', 3001) WHERE id = 3",
                    "UPDATE t SET v = 2 WHERE id = 1");
            eventually(() -> assertThat(server.rows("t")).anyMatch(row -> row.startsWith("1 2 a")));
            int before = server.rows("rejects").size();

            server.execute(
                    "UPDATE t SET v = 70001 WHERE id = 4",
                    "UPDATE t SET v = 2 WHERE id = 3",
                    "UPDATE t SET v = 3 WHERE id = 3",
                    "UPDATE t SET v = 70000, note = repeat('c', 3000) WHERE id = 2",
                    "UPDATE t SET v = 2, note = repeat('d', 3000) WHERE id = 5",
                    "UPDATE t SET v = 3 WHERE id = 5");
            eventually(() -> assertThat(server.rows("t")).anyMatch(row -> row.startsWith("5 3 d")));
            assertThat(server.rows("rejects")).hasSize(before + 4);
            assertThat(server.rows("t")).anyMatch(row -> row.startsWith("3 1 a"));

            server.execute("UPDATE t SET v = 2 WHERE id = 2");
            eventually(() -> assertThat(server.rows("t")).anyMatch(row -> row.startsWith("2 2 c")));
            server.execute("UPDATE t SET v = 2 WHERE id = 4");
            eventually(() -> assertThat(server.rows("t")).anyMatch(row -> row.startsWith("4 2 b")));
        }
    }

    /** Each copy rejects the 600 rows again. */
    private static int rejectsOfASecondUpdateAfter(String assignments) throws SQLException {
        try (var server = new FollowedServer(
                NOTES, LARGE_NOTES + "; INSERT INTO t SELECT i, 1, repeat('a', 3000) FROM generate_series(2, 601) i")) {
            server.follow("t");
            server.execute("UPDATE t SET %s WHERE id > 1".formatted(assignments));
            server.catchUp();
            server.execute("UPDATE t SET v = 2 WHERE id = 1");
            eventually(() -> assertThat(server.rows("t")).anyMatch(row -> row.startsWith("1 2 a")));
            int before = server.rows("rejects").size();

            server.execute("UPDATE t SET v = 3 WHERE id = 1");
            eventually(() -> assertThat(server.rows("t")).hasSize(601).anyMatch(row -> row.startsWith("1 3 a")));
            return server.rows("rejects").size() - before;
        }
    }

    @Test
    void tooManyStaleRowsToRememberAreCopiedAgainWhenOneIsNeeded() throws SQLException {
        try (var server = new FollowedServer(NOTES, LARGE_NOTES)) {
            server.follow("t");
            server.execute(
                    "DELETE FROM t WHERE id < 0; INSERT INTO t SELECT n, 1, '' FROM generate_series(2, 600) n",
                    "UPDATE t SET v = 70000 WHERE id > 1",
                    "UPDATE t SET v = 70000, note = repeat('b', 3000) WHERE id = 1",
                    "UPDATE t SET v = 2");
            server.awaitSame("t");
        }
    }

    @Test
    void twoNamesOfOneTableStopTheSource() throws SQLException {
        try (var server = new FollowedServer(TABLES, FILLED)) {
            server.declare(Map.of("source", server.spec(Map.of("t", "t", "u", "public.t"))));
            server.await(State.STOPPED, "are one table");
        }
    }

    @Test
    void twoSourcesOfOneTableAreRefusedAndStopIfTheyWereDeclaredBefore() throws SQLException {
        try (var server = new FollowedServer(TABLES, FILLED)) {
            Map<String, SourceSpec> both =
                    Map.of("first", server.spec(Map.of("t", "t")), "second", server.spec(Map.of("t", "u")));
            assertThatThrownBy(() -> server.declare(both)).hasMessageContaining("both write table t");

            var register = new Register(server.database, server.database::sourceOffsets);
            both.forEach((name, spec) -> register.update(name, _ -> Optional.of(SourceRecord.of(spec))));
            server.await(State.STOPPED, "both write table t");
        }
    }

    @Test
    void aServerThatWentBackStopsTheSourceThoughItsSlotWasMadeAnew() throws Exception {
        try (var postgres = Postgres.ofItsOwn();
                var server = new FollowedServer(postgres, TABLES, FILLED)) {
            server.follow("t");
            server.pause();
            postgres.copyDisk();
            server.reconnect();
            server.execute("INSERT INTO t VALUES (3, 3)", NEXT_SEGMENT, NEXT_SEGMENT);
            server.follow("t");
            server.catchUp();
            server.pause();

            postgres.goBackToTheCopy(false);
            server.reconnect();
            String slot =
                    server.query("SELECT slot_name" + FollowedServer.OWN_SLOTS).getFirst();
            server.execute(
                    NEXT_SEGMENT,
                    "SELECT pg_drop_replication_slot('%s')".formatted(slot),
                    "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(slot),
                    NEXT_SEGMENT,
                    NEXT_SEGMENT);
            server.declare("t");
            server.await(State.STOPPED, "gone back to an older copy");
        }
    }

    /** Goes by the position's text, in which a table has a place only once its copy is whole. */
    private static boolean hasWholeCopies(FollowedServer server, int tables) {
        return new Register(server.database, server.database::sourceOffsets)
                .read("source")
                .record()
                .flatMap(SourceRecord::position)
                .filter(text -> text.split("\"lsn\"", -1).length == tables + 2)
                .isPresent();
    }
}
