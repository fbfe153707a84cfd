package dev.shunt.cli;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.GraphFolder;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/teams.md describes. Ann and Bob each start every test with an export of the same graph. */
class TeamIT {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);\n";
    private static final String GRAPH = TABLE + """
            CREATE MATERIALIZED VIEW by_a AS SELECT a, count(*) AS n FROM t GROUP BY a;
            CREATE MATERIALIZED VIEW big_a AS SELECT a FROM by_a WHERE n > 1;
            CREATE MATERIALIZED VIEW by_b AS SELECT b, sum(id) AS s FROM t GROUP BY b;
            """;

    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static AdminClient admin;

    private Analyst ann;
    private Analyst bob;

    private record Analyst(String name, Path folder) {
        Analyst edit(String old, String replacement) throws IOException {
            Path file = folder.resolve("graph.sql");
            assertThat(file).content().contains(old);
            Files.writeString(file, Files.readString(file).replace(old, replacement));
            return this;
        }

        Result apply(String... flags) {
            var command = new ArrayList<>(List.of("apply", folder.toString(), "--yes", "--author", name));
            command.addAll(List.of(flags));
            return cluster.shunt(command.toArray(String[]::new));
        }

        /** Gives the migration's number. */
        String applies(String... flags) {
            Result result = apply(flags);
            assertThat(result.exit()).as("%s", result).isZero();
            return result.out().replaceFirst("(?s).*Migration (\\d+) .*", "$1");
        }

        Analyst copyWithoutBase(String copy) throws IOException {
            return new Analyst(copy, cluster.graph(Files.readString(folder.resolve("graph.sql"))));
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.start(home, 1);
        admin = new AdminClient(ClusterUrl.parse(cluster.url()));
        cluster.apply(GRAPH);
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "INSERT INTO t VALUES (1, 1, 1), (2, 1, 2), (3, 2, 2)");
        }
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    @BeforeEach
    void export(@TempDir Path folder) {
        ann = new Analyst("ann", folder.resolve("ann"));
        bob = new Analyst("bob", folder.resolve("bob"));
        cluster.shunt("export", ann.folder.toString());
        cluster.shunt("export", bob.folder.toString());
    }

    @AfterEach
    void goBack() {
        admin.status().migrations().reversed().forEach(unfinished -> admin.cancel(unfinished.id()));
        cluster.apply(GRAPH, "--retain", "0", "--allow-mass-drop", "--allow-data-loss", "--overwrite");
    }

    @Test
    void eachKeepsTheOthersEditsUntilBothEditOneView() throws IOException {
        ann.edit("n > 1", "n > 2").applies("-m", "Only larger ones");
        bob.edit("AS s ", "AS total ").applies();
        ann.edit("n > 2", "n > 3").applies();
        assertThat(bob.apply().out()).isEqualTo("No changes.\n");
        assertThat(live()).contains("n > 3", "AS total");

        Result refused = bob.edit("n > 1", "n > 9").apply();
        assertThat(refused.exit()).isEqualTo(Exit.REFUSED);
        assertThat(refused.err())
                .containsSubsequence("big_a was changed in migration", "by ann at 2", "n > 3", "n > 9");
        assertThat(bob.apply("--overwrite").err()).contains("This undoes the change to big_a");
        assertThat(live()).contains("n > 9");
    }

    @Test
    void aFolderWithoutABaseIsStoppedAndCanGetOneOrBeGivenOne() throws IOException {
        Analyst before = ann.copyWithoutBase("main");
        Analyst ci = ann.copyWithoutBase("ci");
        Analyst carol = ann.copyWithoutBase("carol");
        assertThat(carol.apply("--track").out()).isEqualTo("No changes.\n");
        bob.edit("AS s ", "AS total ").applies();

        assertThat(cluster.shunt("plan", ci.folder.toString()).exit()).isEqualTo(Exit.REFUSED);
        assertThat(cluster.shunt("plan", ci.folder.toString(), "--overwrite").out())
                .containsSubsequence("Warning: This undoes the change to by_b in migration", "by bob");
        ci.edit("n > 1", "n > 2").applies("--base", before.folder.toString());
        carol.edit("AS n ", "AS n, 1 AS one ").applies();
        assertThat(live()).contains("AS total", "n > 2", "AS one");

        assertThat(ci.apply().exit()).isEqualTo(Exit.REFUSED);
        ci.applies("--overwrite");
        assertThat(live()).contains("n > 2").doesNotContain("AS total", "AS one");
    }

    @Test
    void aFreshCheckoutDropsItsAuthorsOwnViewButAColleaguesOnlyWithOverwrite() throws IOException {
        Analyst checkout = ann.copyWithoutBase("ci");
        var bobsCheckout = new Analyst("bob", checkout.folder);
        String added = "CREATE MATERIALIZED VIEW bobs AS SELECT b FROM by_b;\n";
        String migration = bob.edit(TABLE, TABLE + added).applies();

        Result refused = checkout.apply();
        assertThat(refused.exit()).isEqualTo(Exit.REFUSED);
        assertThat(refused.err()).contains("bobs was created in migration " + migration + " by bob", "--overwrite");
        assertThat(admin.history().migrations().getLast().id()).asString().isEqualTo(migration);
        assertThat(live()).contains("bobs");

        bobsCheckout.applies();
        assertThat(live()).doesNotContain("bobs");

        new Analyst("bob", cluster.graph(GRAPH + added)).applies();
        checkout.applies("--overwrite");
        assertThat(live()).doesNotContain("bobs");
    }

    @Test
    void aCopyOfAFileIsBadInputAndDeletingItDropsNothing() throws IOException {
        Path copy = Files.copy(ann.folder.resolve("graph.sql"), ann.folder.resolve("copy.sql"));
        assertThat(ann.apply().err()).contains("is already defined");

        Files.delete(copy);
        assertThat(ann.apply().out()).isEqualTo("No changes.\n");
    }

    @Test
    void whatIsNotSelectedStaysAnEdit() throws IOException {
        ann.edit("n > 1", "n > 2").edit("AS s ", "AS total ").applies("--select", "by_a+");
        assertThat(live()).contains("n > 2").doesNotContain("AS total");

        ann.applies();
        assertThat(live()).contains("n > 2", "AS total");
    }

    @Test
    void aHoldBlocksOnlyWhatItOverlapsAndThatIsPlannedAgainAfterIt() throws Exception {
        String held = ann.edit("AS n ", "AS n, max(id) AS last ").applies("--hold");
        bob.edit("AS s ", "AS s, min(id) AS first ").applies();
        assertThat(query("SELECT first FROM held.by_b WHERE b = 2")).isEqualTo("2");

        bob.edit("SELECT a FROM by_a", "SELECT * FROM by_a");
        assertThat(bob.apply("--no-wait").exit()).isEqualTo(Exit.REFUSED);
        CompletableFuture<Result> queued = CompletableFuture.supplyAsync(bob::apply);
        eventually(() -> assertThat(admin.status().migrations())
                .extracting(MigrationReport::phase)
                .containsExactly(Phase.HELD, Phase.QUEUED));
        cluster.signal("KILL", 0);
        cluster.up();
        assertThat(cluster.shunt("promote", held).exit()).isZero();

        assertThat(queued.join().out())
                .containsSubsequence("It waits for migration " + held + " by ann", "was live in");
        assertThat(query("SELECT last FROM big_a")).isEqualTo("2");
        ann.edit("max(id)", "max(b)").applies();
        assertThat(live()).contains("max(b)", "AS first", "SELECT * FROM by_a");
    }

    @Test
    void twoVersionsAreHeldAtOnceAndComparedAndPromotedApart() throws Exception {
        String anns = ann.edit("n > 1", "n > 0").applies("--hold");
        String bobs = bob.edit("sum(id)", "max(id)").applies("--hold");

        assertThat(query("SELECT count(*) FROM held.big_a, held.by_b WHERE s = 3"))
                .isEqualTo("2");
        assertThat(cluster.shunt("diff", "--migration", bobs).out())
                .contains("by_b")
                .doesNotContain("big_a");
        assertThat(cluster.shunt("promote").err()).contains("Say which");
        assertThat(cluster.shunt("promote", bobs).exit()).isZero();
        assertThat(cluster.shunt("diff").out())
                .contains("big_a", "promote " + anns)
                .doesNotContain("by_b");
    }

    @Test
    void shortMigrationsGoLiveDuringALongOne() throws Exception {
        ann.edit("CREATE TABLE t", "CREATE TABLE large (id INT PRIMARY KEY); CREATE TABLE t")
                .applies();
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(
                    connection,
                    IntStream.range(0, 200_000)
                            .mapToObj("(%d)"::formatted)
                            .collect(Collectors.joining(",", "INSERT INTO large VALUES ", "; FLUSH")));
        }
        ann.edit(
                "CREATE TABLE t", "CREATE MATERIALIZED VIEW slow AS SELECT DISTINCT id / 2 FROM large; CREATE TABLE t");
        CompletableFuture<Result> slow = CompletableFuture.supplyAsync(() -> ann.apply("--cpu-share", "0.1%"));
        eventually(() -> assertThat(admin.status().migration()).isPresent());

        bob.edit("n > 1", "n > 0").applies();
        bob.edit("sum(id)", "max(id)").applies();
        assertThat(query("SELECT s FROM by_b WHERE b = 2")).isEqualTo("3");
        assertThat(admin.status().migrations())
                .extracting(MigrationReport::phase)
                .containsExactly(Phase.FILLING);
        cluster.shunt(
                "cancel", String.valueOf(admin.status().migrations().getFirst().id()));
        assertThat(slow.join().exit()).isEqualTo(Exit.ROLLED_BACK);
    }

    @Test
    void aQueuedEditThatConflictsWhenItsTurnComesIsRefused() throws IOException {
        String held = ann.edit("n > 1", "n > 2").applies("--hold");
        CompletableFuture<Result> queued = CompletableFuture.supplyAsync(bob.edit("n > 1", "n > 3")::apply);
        eventually(() -> assertThat(admin.status().migrations()).hasSize(2));
        assertThat(cluster.shunt("cancel").err()).contains("Say which");
        cluster.shunt("promote", held);

        assertThat(queued.join().exit()).isEqualTo(Exit.REFUSED);
        assertThat(queued.join().out()).contains("was refused after", "by ann");
        assertThat(live()).contains("n > 2");
    }

    @Test
    void anyMigrationIsRevertedUnlessALaterOneDependsOnIt() throws IOException {
        String column = ann.edit("AS n ", "AS n, a > 1 AS late ").applies();
        String renamed = ann.edit("b INT)", "c /* renamed from b */ INT)")
                .edit("SELECT b,", "SELECT c AS b,")
                .applies();
        String reader = bob.edit("n > 1", "late").applies();

        Result refused = cluster.shunt("revert", column, "--yes");
        assertThat(refused.exit()).isEqualTo(Exit.REFUSED);
        assertThat(refused.err()).contains("big_a was changed in migration " + reader + " by bob");
        assertThat(cluster.shunt("revert", renamed, "--yes").exit()).isZero();
        assertThat(cluster.shunt("revert", renamed, "--yes").out()).isEqualTo("No changes.\n");
        assertThat(live()).contains("WHERE late").doesNotContain("c AS b");
        assertThat(cluster.shunt("history").out()).contains("Message: Revert migration " + renamed);
    }

    @Test
    void theHistoryHasTheViewsTheMessageAndTheCommit() throws IOException {
        ann.edit("big_a", "large_a");
        git("init");
        git("add", ".");
        git("-c", "user.name=Ann", "-c", "user.email=ann@example.com", "commit", "-m", "Rename");
        assertThat(git("ls-files")).isEqualTo("graph.sql\n");

        assertThat(cluster.shunt("history", ann.applies("-m", "A better name")).out())
                .containsSubsequence(
                        "ann",
                        "1 created, 1 dropped (1 metadata)",
                        "Message: A better name",
                        "Commit: " + git("rev-parse", "HEAD"),
                        "Created: large_a",
                        "Dropped: big_a");
    }

    @Test
    void droppingMostOfAGraphTakesAFlagAndIsCalledDropping() {
        cluster.apply(
                IntStream.range(0, 21)
                        .mapToObj("CREATE MATERIALIZED VIEW v%d AS TABLE t;"::formatted)
                        .collect(Collectors.joining("", TABLE, "")),
                "--overwrite");
        var wrongFolder = new Analyst("ann", cluster.graph(TABLE));

        assertThat(wrongFolder.apply().err()).contains("would drop 21 of the 21 live views");
        assertThat(wrongFolder.apply("--allow-mass-drop", "--overwrite").out()).contains(": 21 dropped.");
    }

    private String git(String... arguments) {
        var command = new ArrayList<>(List.of("git", "-C", ann.folder.toString()));
        command.addAll(List.of(arguments));
        return LocalCluster.run(home, Map.of(), command).out();
    }

    private static String live() {
        return GraphFolder.asOneScript(admin.liveSources());
    }

    private static String query(String sql) throws Exception {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, sql).getFirst().getFirst();
        }
    }
}
