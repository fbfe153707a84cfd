package dev.shunt.backup;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunt.admin.Backup;
import dev.shunt.admin.Initiator;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.RestoreFence;
import dev.shunt.admin.RestoreTable;
import dev.shunt.admin.StatusApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.GraphFolder;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up three nodes with six shards, and restores into one node with three. */
class BackupIT {
    private static final int ACCOUNTS = 500;
    private static final String TABLES = """
            CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT);
            CREATE TABLE transfers (id BIGINT PRIMARY KEY, payer INT, payee INT);
            CREATE TABLE "Odd ones" (id TEXT PRIMARY KEY, flag BOOLEAN, price NUMERIC, ratio DOUBLE PRECISION, day DATE,
                seen TIMESTAMP, span INTERVAL%s);
            CREATE TABLE bulk (id BIGINT PRIMARY KEY, note TEXT);
            CREATE TABLE unused (id INT PRIMARY KEY);
            """;
    private static final String GRAPH = TABLES.formatted(", added INT DEFAULT 7") + """
            CREATE MATERIALIZED VIEW bank AS SELECT sum(balance) AS money FROM accounts;
            CREATE MATERIALIZED VIEW shares AS SELECT id, 100 / id AS share FROM unused;
            GRANT SELECT ON bank TO tellers, leaver;
            """;
    private static final String ODD_ONES = "SELECT * FROM \"Odd ones\" ORDER BY id";
    private static final String BULK = "SELECT count(*), sum(id), min(note), max(note) FROM bulk";
    /** Each transfer moves one coin and records itself, in one transaction, and they are numbered from 0. */
    private static final String MISMATCHES = """
            SELECT id FROM (SELECT id, balance FROM accounts UNION ALL SELECT payer, 1 FROM transfers
                UNION ALL SELECT payee, -1 FROM transfers) entries GROUP BY id HAVING sum(balance) <> 0""";

    @TempDir
    private static Path shared;

    @TempDir
    private Path folder;

    private static LocalCluster original;

    @BeforeAll
    static void start() throws SQLException {
        original = LocalCluster.start(shared, 3);
        original.apply(TABLES.formatted(""));
        execute(original, """
                INSERT INTO "Odd ones" VALUES (E'tab\\t, "é" \\\\ \\n\\r', true, -12.500, 0.1::float8 + 0.2, '0044-03-15 BC',
                    '2024-03-01 01:02:03.000004', '1 year -2 days -00:00:03.5'), ('', NULL, NULL, 'NaN', NULL, NULL, NULL),
                    ('\\N', false, 1e40, '-0', NULL, NULL, NULL), ('\\.', NULL, 0, '-Infinity', NULL, NULL, NULL)""");
        execute(
                original,
                IntStream.range(0, ACCOUNTS)
                        .mapToObj("(%d, 0)"::formatted)
                        .collect(Collectors.joining(", ", "INSERT INTO accounts VALUES ", "")));
        execute(
                original,
                "INSERT INTO bulk SELECT a.id * 1000 + b.id, 'note ' || b.id FROM accounts a, accounts b WHERE b.id < 300");
        execute(original, "CREATE USER analyst PASSWORD 'open sesame' ROLE migrate");
        execute(original, "CREATE ROLE tellers; CREATE USER ann PASSWORD 'open sesame' IN ROLE tellers");
    }

    @AfterAll
    static void stop() {
        original.close();
    }

    @Test
    void aRestoredBackupEqualsTheOriginalAtItsPointThoughWritesAndAMigrationWentOn() throws Exception {
        original.apply(GRAPH);
        execute(original, "CREATE ROLE leaver; DROP ROLE leaver");
        String exported = original.shunt("export").out();
        long before;
        long after;
        try (Connection teller = original.connect(1);
                var transfers = new Repeater(round -> transfer(teller, round))) {
            original.apply(
                    GRAPH + "CREATE MATERIALIZED VIEW notes AS SELECT note, count(*) AS n FROM bulk GROUP BY note;",
                    "--hold");
            eventually(() -> assertThat(transfers.rounds()).isGreaterThan(5));
            before = transfers.rounds();
            succeed(original.shunt("backup", backup()));
            after = transfers.rounds();
            succeed(original.shunt("cancel"));
        }

        try (LocalCluster restored = emptyCluster()) {
            succeed(restored.shunt("restore", backup()));
            List<String> numbers = query(restored, "SELECT count(*), max(id) + 1 FROM transfers")
                    .getFirst();
            assertThat(Long.parseLong(numbers.getFirst()))
                    .isEqualTo(Long.parseLong(numbers.getLast()))
                    .isBetween(before, after + 1);
            assertThat(query(restored, MISMATCHES)).isEmpty();
            assertThat(query(restored, "SELECT money FROM bank")).containsExactly(List.of("0"));
            for (String sql : List.of(ODD_ONES, BULK, "SHOW USERS", "SHOW ROLES", "TABLE shunt.grants")) {
                assertThat(query(restored, sql)).isEqualTo(query(original, sql));
            }
            assertThat(restored.shunt("export").out()).isEqualTo(exported);
            assertThatThrownBy(() -> execute(restored, "CREATE ROLE leaver")).hasMessageContaining("would inherit");

            execute(restored, "DELETE FROM bulk WHERE id = 0");
            LocalCluster.Result again = restored.shunt("restore", backup());
            assertThat(again.exit()).isEqualTo(3);
            assertThat(again.err()).contains("not empty");
            assertThat(query(restored, "SELECT id FROM bulk WHERE id = 0")).isEmpty();
        }
    }

    @Test
    void aBatchThatCommitsAfterTheRestoreHasEndedCannotUndoANewerWrite() throws Exception {
        succeed(original.shunt("backup", backup()));
        var backup = new BackupFolder(Path.of(backup()));
        LoadGate gate = LoadGate.of(backup.check());
        byte[] row = "0\tnote 0\n".getBytes(StandardCharsets.UTF_8);

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()));
                Connection late = restored.connect(0)) {
            new RestoreRun(client, backup, line -> {
                        if (line.startsWith("Loading")) {
                            assertThatCode(() -> gate.stage(late, "bulk", row, 0, row.length))
                                    .doesNotThrowAnyException();
                        }
                    })
                    .restore(1);
            execute(restored, "UPDATE bulk SET note = 'newer' WHERE id = 0");

            Throwable refusal = catchThrowable(late::commit);
            assertThat(query(restored, "SELECT note FROM bulk WHERE id = 0")).containsExactly(List.of("newer"));
            assertThat(refusal).hasMessageContaining("a table was redefined");
        }
    }

    @Test
    void aSuspendedRestoreChangesNothingOnceAnotherRunHasFinished() throws Exception {
        succeed(original.shunt("backup", backup()));

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var suspended = new RestoreRun(client, new BackupFolder(Path.of(backup())), line -> {
                if (line.startsWith("Filling")) {
                    succeed(restored.shunt("restore", backup()));
                    String more = GraphFolder.asOneScript(client.liveSources()) + "CREATE TABLE fresh (id INT);";
                    succeed(restored.shunt("apply", restored.graph(more).toString(), "--yes"));
                }
            });

            Throwable refusal = catchThrowable(() -> suspended.restore(1));

            assertThat(query(restored, "SELECT count(*) FROM fresh")).containsExactly(List.of("0"));
            assertThat(query(restored, BULK)).isEqualTo(query(original, BULK));
            assertThat(refusal).isInstanceOf(RestoreRun.Refused.class).hasMessageContaining("Another run");
        }
    }

    @Test
    void aRestoreThatWasTakenOverCannotEndTheOtherRun() throws Exception {
        succeed(original.shunt("backup", backup()));
        var backup = new BackupFolder(Path.of(backup()));

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var second = new RestoreRun(client, backup, line -> {
                throw new CancellationException(line);
            });
            var first = new RestoreRun(client, backup, line -> {
                if (line.startsWith("Filling")) {
                    assertThatThrownBy(() -> second.restore(1)).hasMessageStartingWith("Loading");
                }
            });

            assertThatThrownBy(() -> first.restore(1)).hasMessageContaining("Another run");
            assertThat(GraphFolder.asOneScript(client.liveSources())).contains("shunt_restoring_", "shunt_loading_");
        }
    }

    /** The cluster is left as 0.4 could leave it: with that release's marker, and a row that is newer than the backup. */
    @Test
    void aRestoreThatAnEarlierReleaseBeganIsNotResumed() throws Exception {
        succeed(original.shunt("backup", backup()));
        Manifest saved = new BackupFolder(Path.of(backup())).check();

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            succeed(restored.shunt("restore", backup()));
            execute(restored, "UPDATE bulk SET note = 'newer' WHERE id = 0");
            var graph = new ArrayList<>(client.liveSources());
            graph.add(RestoreTable.MARKER.definition(saved.id(), ", \"run 1\" BOOLEAN"));
            var plan = new MigrationApi.PlanRequest(
                    graph, new PlanOptions(false, false, true, Optional.empty()), Optional.empty(), true);
            MigrationApi.ApplyReply marked = client.apply(
                    MigrationApi.ApplyRequest.of(plan.overwriting(true), Initiator.RESTORE.token("old"), "ann"));
            client.follow(marked.migration().orElseThrow(), _ -> {});

            LocalCluster.Result again = restored.shunt("restore", backup());

            assertThat(query(restored, "SELECT note FROM bulk WHERE id = 0")).containsExactly(List.of("newer"));
            assertThat(again.exit()).isEqualTo(3);
            assertThat(again.err()).contains("An earlier release began this restore");
        }
    }

    @Test
    void aRevertDoesNotLetARestoreLoadOverAClusterInUse() throws Exception {
        succeed(original.shunt("backup", backup()));

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            succeed(restored.shunt("restore", backup()));
            execute(restored, "UPDATE bulk SET note = 'newer' WHERE id = 0");
            long last = client.undo(Optional.empty()).migration().orElse(3L);

            List<LocalCluster.Result> reverts =
                    List.of(restored.shunt("revert", "--yes"), restored.shunt("revert", Long.toString(last), "--yes"));
            LocalCluster.Result again = restored.shunt("restore", backup());

            assertThat(query(restored, "SELECT note FROM bulk WHERE id = 0")).containsExactly(List.of("newer"));
            assertThat(again.err()).contains("not empty");
            assertThat(reverts).allSatisfy(revert -> {
                assertThat(revert.exit()).isEqualTo(3);
                assertThat(revert.err()).contains("marks a restore as unfinished");
            });
        }
    }

    @Test
    void aClusterInMidRestoreTakesNoWriteAndNoEditButTheOneThatEndsIt() throws Exception {
        succeed(original.shunt("backup", backup()));

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var interrupted = new RestoreRun(client, new BackupFolder(Path.of(backup())), line -> {
                if (line.startsWith("Filling")) {
                    throw new CancellationException(line);
                }
            });
            assertThatThrownBy(() -> interrupted.restore(1)).hasMessageStartingWith("Filling");
            String update = "UPDATE bulk SET note = 'newer' WHERE id = 0";
            String more = GraphFolder.asOneScript(client.liveSources()) + "CREATE TABLE fresh (id INT);";

            assertThatThrownBy(() -> execute(restored, update)).hasMessageContaining("marks a restore as unfinished");
            assertThat(restored.shunt("apply", restored.graph(more).toString(), "--yes")
                            .err())
                    .contains("marks a restore as unfinished");

            restored.apply(more.replaceAll("CREATE TABLE shunt_[^;]*;", ""), "--allow-data-loss", "--overwrite");
            execute(restored, update);
            assertThat(restored.shunt("restore", backup()).err()).contains("not empty");
        }
    }

    @Test
    void aRestoreThatIsGivenUpAsItIsRunAgainReportsNoSuccess() throws Exception {
        runAgainAsTheRestoreEnds(
                _ -> "of a colleague",
                second -> assertThatThrownBy(second)
                        .isInstanceOf(RestoreRun.Refused.class)
                        .hasMessageContaining("Another migration has ended the restore"));
    }

    @Test
    void aRestoreThatIsRunAgainDuringItsLastStepSucceeds() throws Exception {
        runAgainAsTheRestoreEnds(
                RestoreFence::lastToken, second -> assertThatCode(second).doesNotThrowAnyException());
    }

    /** All rows are there, and a migration drops the marker just after the second run has seen that. */
    private void runAgainAsTheRestoreEnds(Function<SourceFile, String> tokenOfMarker, Consumer<ThrowingCallable> check)
            throws Exception {
        succeed(original.shunt("backup", backup()));
        var saved = new BackupFolder(Path.of(backup()));
        var ending = new MigrationApi.PlanRequest(
                        saved.check().contents().graph(),
                        new PlanOptions(false, false, true, Optional.empty()),
                        Optional.empty(),
                        true)
                .overwriting(true);

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url())) {
                    @Override
                    public StatusApi.Status status() {
                        liveSources().stream()
                                .filter(file -> file.path().startsWith("shunt_restoring_"))
                                .map(marker -> MigrationApi.ApplyRequest.of(ending, tokenOfMarker.apply(marker), "ann"))
                                .forEach(request ->
                                        follow(apply(request).migration().orElseThrow(), _ -> {}));
                        return super.status();
                    }
                }) {
            restoreUntil("Filling", restored);

            check.accept(() -> new RestoreRun(client, saved, _ -> {}).restore(1));
        }
    }

    @Test
    void aRestoreThatIsRunAgainBringsNoDroppedUserOrRoleBack() throws Exception {
        succeed(original.shunt("backup", backup()));

        try (LocalCluster restored = emptyCluster()) {
            restoreUntil("Restored the users", restored);
            execute(restored, "DROP USER analyst; DROP ROLE tellers");
            List<List<String>> users = query(restored, "SHOW USERS");
            List<List<String>> roles = query(restored, "SHOW ROLES");

            LocalCluster.Result again = restored.shunt("restore", backup());

            succeed(again);
            assertThat(query(restored, "SHOW USERS")).isEqualTo(users);
            assertThat(query(restored, "SHOW ROLES")).isEqualTo(roles);
            assertThat(again.out() + again.err()).contains("\"analyst\" is left out");
            execute(restored, "CREATE USER analyst PASSWORD 'another one'");
        }
    }

    @Test
    void aUserWhoWasDroppedBeforeTheRestoreIsRestored() throws Exception {
        try (LocalCluster cluster = emptyCluster()) {
            execute(cluster, "CREATE USER ana PASSWORD 'open sesame'");
            cluster.apply("CREATE TABLE t (id INT PRIMARY KEY); GRANT SELECT ON t TO ana;");
            List<List<String>> users = query(cluster, "SHOW USERS");
            succeed(cluster.shunt("backup", backup()));
            execute(cluster, "DROP USER ana");
            cluster.apply("-- nothing", "--allow-data-loss", "--allow-mass-drop");

            succeed(cluster.shunt("restore", backup()));

            assertThat(query(cluster, "SHOW USERS")).isEqualTo(users);
        }
    }

    @Test
    void aGranteeWithoutAnAccountCountsAsDroppedOnlyIfTheBackupCannotTell() throws Exception {
        try (LocalCluster cluster = emptyCluster()) {
            cluster.apply("CREATE TABLE t (id INT PRIMARY KEY); GRANT SELECT ON t TO ana, ben;");
            succeed(cluster.shunt("backup", backup()));
            cluster.apply("-- nothing", "--allow-data-loss", "--allow-mass-drop");
            succeed(cluster.shunt("restore", backup()));
            execute(cluster, "CREATE USER ana PASSWORD 'open sesame'");

            Manifest saved = new BackupFolder(Path.of(backup())).check();
            Backup.Contents all = saved.contents();
            var earlier = new BackupFolder(folder.resolve("earlier"));
            earlier.claim();
            var contents = new Backup.Contents(
                    all.point(), all.version(), all.graph(), all.tables(), false, all.sources(), all.users());
            earlier.finish(
                    new Manifest(saved.format(), "1", 0, contents, saved.slots(), List.of()),
                    new MigrationApi.History(List.of()));
            cluster.apply("-- nothing", "--allow-data-loss", "--allow-mass-drop");
            succeed(cluster.shunt("restore", earlier.absolutePath()));

            assertThatThrownBy(() -> execute(cluster, "CREATE USER ben PASSWORD 'open sesame'"))
                    .hasMessageContaining("would inherit");
        }
    }

    @Test
    void aNameThatIsAUserHereAndARoleInTheBackupIsRefusedAndSoIsTheReverse() throws Exception {
        succeed(original.shunt("backup", backup()));

        try (LocalCluster restored = emptyCluster()) {
            execute(restored, "CREATE USER tellers PASSWORD 'open sesame'");
            assertThat(restored.shunt("restore", backup()).err()).contains("\"tellers\" is a user here and a role");
            execute(restored, "DROP USER tellers; CREATE ROLE ann");
            assertThat(restored.shunt("restore", backup()).err()).contains("\"ann\" is a role here and a user");
            execute(restored, "DROP ROLE ann");

            succeed(restored.shunt("restore", backup()));
            assertThat(query(restored, "SHOW USERS")).isEqualTo(query(original, "SHOW USERS"));
        }
    }

    @Test
    void tablesThatAreOnlyNamedLikeThoseOfARestoreAreOrdinary() throws Exception {
        try (LocalCluster cluster = emptyCluster()) {
            String docks = "CREATE TABLE shunt_loading_20240101 (id INT PRIMARY KEY);";
            cluster.apply(docks + "CREATE TABLE shunt_restoring_cars (id INT PRIMARY KEY);");
            execute(cluster, "INSERT INTO shunt_restoring_cars VALUES (1)");
            succeed(cluster.shunt("backup", backup()));
            cluster.apply(docks, "--allow-data-loss");
            succeed(cluster.shunt("revert", "--yes"));
        }
    }

    private void restoreUntil(String words, LocalCluster restored) throws IOException {
        try (var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var interrupted = new RestoreRun(client, new BackupFolder(Path.of(backup())), line -> {
                if (line.startsWith(words)) {
                    throw new CancellationException(line);
                }
            });
            assertThatThrownBy(() -> interrupted.restore(1)).hasMessageStartingWith(words);
        }
    }

    @Test
    void aClusterIsNotBackedUpUntilItsRestoreHasEnded() throws Exception {
        succeed(original.shunt("backup", backup()));
        Path second = folder.resolve("second");

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var interrupted = new RestoreRun(client, new BackupFolder(Path.of(backup())), line -> {
                throw new CancellationException(line);
            });
            assertThatThrownBy(() -> interrupted.restore(1)).hasMessageStartingWith("Loading");

            LocalCluster.Result early = restored.shunt("backup", second.toString());
            assertThat(early.exit()).as(early.out() + early.err()).isEqualTo(3);
            assertThat(early.err()).contains("restore is unfinished");

            succeed(restored.shunt("restore", backup()));
            succeed(restored.shunt("backup", second.toString()));
        }
    }

    @Test
    void aBackupThatIsDamagedUnfinishedOrOfAnotherFormatIsRefused() throws Exception {
        succeed(original.shunt("backup", backup()));
        assertThat(original.shunt("backup", backup()).err()).contains("is not empty");
        var backup = new BackupFolder(Path.of(backup()));
        Manifest whole = backup.check();

        Path piece = Path.of(backup(), whole.pieces().getLast().file());
        byte[] bytes = Files.readAllBytes(piece);
        bytes[bytes.length / 2] ^= 1;
        Files.write(piece, bytes);
        assertThat(original.shunt("restore", backup()).err()).contains(piece.getFileName() + " does not match");
        Files.delete(piece);
        assertThatThrownBy(backup::check).hasMessageContaining("is missing");
        Files.delete(Path.of(backup(), "SHA256SUMS"));
        assertThatThrownBy(backup::check).hasMessageContaining("never finished");

        var newer = new BackupFolder(folder.resolve("newer"));
        newer.claim();
        newer.finish(
                new Manifest(Format.BACKUP.version() + 1, "", 0, whole.contents(), whole.slots(), List.of()),
                new MigrationApi.History(List.of()));
        assertThatThrownBy(newer::check).hasMessageContaining("of a newer release");
    }

    @Test
    @Tag("long")
    void aBackupStartsOverWhenANodeDiesAndAnInterruptedRestoreCarriesOnAlsoWithAFailingView() throws Exception {
        original.apply(GRAPH);
        execute(original, "INSERT INTO unused VALUES (0)");
        var said = new ArrayList<String>();
        try (var client = new AdminClient(ClusterUrl.parse(original.url()))) {
            new BackupRun(client, new BackupFolder(Path.of(backup())), line -> {
                        if (said.isEmpty()) {
                            original.signal("KILL", 2);
                        }
                        said.add(line);
                    })
                    .take(2, false);
        } finally {
            original.up();
            execute(original, "DELETE FROM unused WHERE id = 0");
        }
        assertThat(said).anyMatch(line -> line.startsWith("Starting over"));

        try (LocalCluster restored = emptyCluster();
                var client = new AdminClient(ClusterUrl.parse(restored.url()))) {
            var interrupted = new RestoreRun(client, new BackupFolder(Path.of(backup())), line -> {
                throw new CancellationException(line);
            });
            assertThatThrownBy(() -> interrupted.restore(1)).hasMessageStartingWith("Loading");
            succeed(restored.shunt("restore", backup()));
            assertThat(query(restored, BULK)).isEqualTo(query(original, BULK));
            assertThatThrownBy(() -> query(restored, "SELECT * FROM shares")).hasMessageContaining("division by zero");
        }
    }

    @Test
    void aMalformedRequestIsBadInputAndNotAnOutage() {
        for (String sql :
                List.of("CALL shunt.restore_sources('{}')", "CALL shunt.plan('{}')", "SET backup_part = 'AAAA'")) {
            assertThatThrownBy(() -> execute(original, sql))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).as(sql).isEqualTo("22023"));
        }
    }

    private static void transfer(Connection teller, long round) throws SQLException {
        long payer = round % ACCOUNTS;
        long payee = (7 * round + 1) % ACCOUNTS;
        Postgres.execute(teller, """
                BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d;
                INSERT INTO transfers VALUES (%d, %d, %d); COMMIT""".formatted(payer, payee, round, payer, payee));
    }

    private String backup() {
        return folder.resolve("backup").toString();
    }

    private LocalCluster emptyCluster() {
        return LocalCluster.start(folder, 1, "--shards", "3", "--memory", "1g");
    }

    private static void succeed(LocalCluster.Result result) {
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
    }

    private static void execute(LocalCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }

    private static List<List<String>> query(LocalCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "FLUSH");
            return Postgres.query(connection, sql);
        }
    }
}
