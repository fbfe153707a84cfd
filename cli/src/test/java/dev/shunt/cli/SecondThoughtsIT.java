package dev.shunt.cli;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.MigrationApi.Revision;
import dev.shunt.admin.MigrationApi.Undo;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.track.Tracker;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.GraphFolder;
import dev.shunt.sql.text.GraphText;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that wait, are taken back or are run again do only what their author has seen and meant. */
class SecondThoughtsIT {
    private static final String ME = System.getProperty("user.name");
    private static final PlanOptions LOSSY = new PlanOptions(false, false, true, Optional.empty());
    private static final PlanOptions HOLD = LOSSY.holding(true);
    private static final String KEPT = "CREATE TABLE kept (id INT PRIMARY KEY);\n";

    @TempDir
    static Path home;

    private static LocalCluster cluster;
    private static AdminClient admin;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(home, 1);
        admin = new AdminClient(ClusterUrl.parse(cluster.url()));
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    @BeforeEach
    void dropEverything() {
        admin.status().migrations().reversed().forEach(unfinished -> admin.cancel(unfinished.id()));
        send(request(KEPT, LOSSY), ME).migration().ifPresent(begun -> admin.follow(begun, _ -> {}));
    }

    @Test
    void aQueuedChangeDropsNoColumnThatCameWhileItWaited() throws SQLException {
        apply(orders(", legacy INT", 0), LOSSY);
        long note = apply(orders(", legacy INT, note TEXT", 0), HOLD);
        MigrationReport queued = begin(request(orders("", 0), LOSSY), "bob");
        assertThat(queued.phase()).isEqualTo(Phase.QUEUED);

        admin.promote(note);

        assertThat(admin.follow(queued, _ -> {}).phase()).isEqualTo(Phase.REFUSED);
        assertThat(query("SELECT count(note) FROM orders")).isEqualTo("0");
    }

    @Test
    void aQueuedChangeStillDropsWhatItWasMeantTo() {
        apply(orders(", legacy INT", 0), LOSSY);
        long view = apply(orders(", legacy INT", 1), HOLD);
        MigrationReport queued = begin(request(orders("", 0), LOSSY), "bob");
        assertThat(queued.phase()).isEqualTo(Phase.QUEUED);

        admin.promote(view);

        assertThat(admin.follow(queued, _ -> {}).phase()).isEqualTo(Phase.DONE);
        assertThat(live()).doesNotContain("legacy");
    }

    @Test
    void aSavedPlanDropsNoLaterTableWithTheSameText() throws SQLException {
        String staging = KEPT + "CREATE TABLE staging (id INT PRIMARY KEY);";
        apply(staging, LOSSY);
        PlanRequest drop = request(KEPT, LOSSY).with(edits(staging, KEPT, List.of()));
        Optional<Expectation> seen = admin.explain(drop).expectation();
        assertThat(follow(sendSaved(drop, seen))).isEqualTo(Phase.DONE);
        assertThat(sendSaved(drop, seen)).isEqualTo(ApplyReply.NOTHING_TO_DO);

        long again = apply(staging, LOSSY);

        assertThat(sendSaved(drop, seen).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("Migration " + again));
        assertThat(query("SELECT count(*) FROM staging")).isEqualTo("0");
    }

    @Test
    void aSavedPlanSeesThatItsTableWasRenamedAndReplaced() {
        String staging = KEPT + "CREATE TABLE staging (id INT PRIMARY KEY);";
        apply(staging, LOSSY);
        long renaming = apply(KEPT + "CREATE TABLE old /* renamed from staging */ (id INT PRIMARY KEY);", HOLD);
        PlanRequest drop = request(KEPT, LOSSY).with(edits(staging, KEPT, List.of()));
        Optional<Expectation> seen = admin.explain(drop).expectation();

        admin.promote(renaming);
        eventually(() -> assertThat(admin.watch(renaming).phase()).isEqualTo(Phase.DONE));
        apply(staging + "CREATE TABLE old (id INT PRIMARY KEY);", LOSSY);

        assertThat(sendSaved(drop, seen).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("Migration " + renaming));
    }

    @Test
    void aSavedPlanRenamesNoLaterTableWithTheSameText() {
        String staging = KEPT + "CREATE TABLE staging (id INT PRIMARY KEY, v INT);";
        String renamed = KEPT + "CREATE TABLE ready /* renamed from staging */ (id INT PRIMARY KEY);";
        apply(staging, LOSSY);
        PlanRequest rename = request(renamed, LOSSY).with(edits(staging, renamed, List.of()));
        Optional<Expectation> seen = admin.explain(rename).expectation();

        apply(KEPT, LOSSY);
        apply(staging, LOSSY);

        assertThat(sendSaved(rename, seen).problem()).isPresent();
    }

    @Test
    void aSavedPlanStillRunsAfterEditsOfOtherDefinitions() {
        String staging = KEPT + "CREATE TABLE staging (id INT PRIMARY KEY);";
        apply(staging, LOSSY);
        PlanRequest drop = request(KEPT, LOSSY).with(edits(staging, KEPT, List.of()));
        Optional<Expectation> seen = admin.explain(drop).expectation();

        apply(staging + "CREATE TABLE more (id INT PRIMARY KEY);", LOSSY);

        assertThat(follow(sendSaved(drop, seen))).isEqualTo(Phase.DONE);
        assertThat(live()).contains("more").doesNotContain("staging");
    }

    @Test
    void aPlanThatWasSavedWithABaseRunsOnlyOnItsOwnCluster(@TempDir Path elsewhere) throws IOException {
        Path folder = cluster.graph(orders("", 0));
        assertThat(cluster.shunt("apply", folder.toString(), "--yes", "--track").exit())
                .isZero();
        Files.writeString(folder.resolve("more.sql"), "CREATE TABLE more (id INT PRIMARY KEY);");
        String plan = elsewhere.resolve("more.plan").toString();
        assertThat(cluster.shunt("plan", folder.toString(), "--out", plan).exit())
                .isZero();

        try (LocalCluster staging = LocalCluster.start(elsewhere, 1)) {
            staging.apply(orders("", 0));
            assertThat(staging.shunt("apply", plan).exit()).isEqualTo(Exit.REFUSED);
        }

        assertThat(cluster.shunt("apply", plan).exit()).isZero();
        assertThat(live()).contains("more");
    }

    @Test
    void takingBackAnEditThatIsNotLiveYetIsRefusedAndNamesIt() {
        String good = orders(", note TEXT", 0);
        String bad = orders("", 0);
        apply(good, LOSSY);
        apply(orders(", note TEXT", 1), HOLD);
        long queued = begin(request(bad, LOSSY), "ann").id();
        String more = good + "CREATE TABLE more (id INT PRIMARY KEY);";

        for (PlanRequest second : List.of(
                request(good, LOSSY),
                request(more, LOSSY),
                request(good, LOSSY).with(edits(good, good, List.of())),
                request(more, LOSSY).with(edits(good, more, List.of(queued))),
                request(more, LOSSY).with(edits(bad, more, List.of())))) {
            assertThat(send(second, "ann").problem())
                    .as("%s", second.edits())
                    .hasValueSatisfying(
                            problem -> assertThat(problem.message()).contains("shunt cancel " + queued, "orders"));
        }
        assertThat(send(request(good, LOSSY).with(edits(good, good, List.of())), "bob"))
                .isEqualTo(ApplyReply.NOTHING_TO_DO);
    }

    @Test
    void goingBackToAnUnfinishedEditIsRefusedWhileALaterOneIsQueued() {
        apply(orders(", note TEXT", 0), LOSSY);
        apply(orders(", note TEXT", 1), HOLD);
        PlanRequest first = request(orders(", note TEXT", 2), LOSSY);
        long earlier = begin(first, "ann").id();
        long later = begin(request(orders("", 3), LOSSY), "ann").id();

        assertThat(send(first, "ann").problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("shunt cancel " + later));
        assertThat(begin(first, "bob").id()).isEqualTo(earlier);
    }

    @Test
    void soIsTakingAnEditBackWithTheFolderOfAColleaguesLaterMigration() {
        apply(orders(", note TEXT", 0), LOSSY);
        apply(orders(", note TEXT", 1), HOLD);
        long own = begin(request(orders("", 0), LOSSY), "ann").id();
        PlanRequest shared = request(orders(", note TEXT", 2), LOSSY);
        long bobs = begin(shared, "bob").id();

        assertThat(send(shared, "ann").problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("shunt cancel " + own));
        assertThat(begin(shared, "bob").id()).isEqualTo(bobs);
    }

    @Test
    void aFolderThatHasEditedItsEarlierEditAgainStillAttaches() {
        apply(orders("", 0), LOSSY);
        apply(orders("", 1), HOLD);
        long earlier = begin(request(orders("", 2), LOSSY), "ann").id();
        String more = "CREATE MATERIALIZED VIEW more AS SELECT id FROM large;";
        PlanRequest selected =
                request(orders("", 3) + more, LOSSY).with(edits(orders("", 3), orders("", 3) + more, List.of(earlier)));
        long later = begin(selected, "ann").id();

        assertThat(begin(selected, "ann").id()).isEqualTo(later);
    }

    @Test
    void takingBackAnEditOfAViewBesideAnotherEditIsRefusedToo() {
        String good = orders("", 0);
        apply(good, LOSSY);
        apply(orders("", 1), HOLD);
        long queued = begin(request(orders("", 2), LOSSY), "ann").id();
        PlanRequest more = request(good + "CREATE TABLE more (id INT PRIMARY KEY);", LOSSY);

        assertThat(send(more, "ann").problem())
                .hasValueSatisfying(
                        problem -> assertThat(problem.message()).contains("shunt cancel " + queued, "large"));
        assertThat(send(more, "bob").problem()).isEmpty();
    }

    @Test
    void aRequestThatIsStillOnItsWayIsVoidAfterNoChanges() throws SQLException {
        apply(orders("", 0), LOSSY);
        String late = Json.write(
                ApplyRequest.of(request(KEPT, LOSSY), "on its way", ME).following(revision()));
        assertThat(send(request(orders("", 0), LOSSY), ME)).isEqualTo(ApplyReply.NOTHING_TO_DO);

        call("apply", late);

        assertThat(live()).contains("orders");
    }

    @Test
    void anEditIsTakenBackThoughItsCommandNeverGotAReply() throws IOException {
        Path folder = cluster.graph(orders("", 0));
        assertThat(cluster.shunt("apply", folder.toString(), "--yes", "--track").exit())
                .isZero();
        Tracker tracker = Tracker.find(new GraphInput(folder, List.of()), admin).orElseThrow();
        Edits edits = edits(orders("", 0), orders("", 1), List.of());

        // All that an apply has done when it is killed while the cluster plans.
        tracker.sending("unanswered", edits.definitions(), List.of());
        follow(admin.apply(ApplyRequest.of(request(orders("", 1), LOSSY).with(edits), "unanswered", ME)));

        assertThat(cluster.shunt("apply", folder.toString(), "--yes").exit()).isZero();
        assertThat(live()).contains("id > 0");
    }

    @Test
    void aLateCopyOfARefusedPromotionDoesNotGoLive() throws SQLException {
        String graph = """
                CREATE TABLE w (id INT PRIMARY KEY, b INT);
                CREATE MATERIALIZED VIEW parts AS SELECT id, 10 %s b AS part FROM w;""";
        apply(graph.formatted("+"), LOSSY);
        long held = apply(graph.formatted("/"), HOLD);
        execute("INSERT INTO w VALUES (1, 0); FLUSH");
        String copy = "{\"migration\":%d,\"after\":%d}".formatted(held, revision());
        assertThat(call("promote", copy).problem()).isPresent();
        execute("DELETE FROM w; FLUSH");

        call("promote", copy);

        assertThat(admin.watch(held).phase()).isEqualTo(Phase.HELD);
        assertThat(admin.promote(held).migration().orElseThrow().phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void aLateCopyOfARefusedApplyIsNotJudgedAgain() throws SQLException {
        apply(orders("", 0), LOSSY);
        var careful = new PlanOptions(false, false, false, Optional.empty());
        String copy =
                Json.write(ApplyRequest.of(request(KEPT, careful), "late", ME).following(revision()));
        assertThat(call("apply", copy).problem()).isPresent();

        assertThat(call("apply", copy).mustFollow()).isPresent();
    }

    @Test
    void aHoldChangesNoSource() throws IOException {
        Path folder = cluster.graph(orders("", 0));
        Files.writeString(folder.resolve("shunt.toml"), """
                [sources.shop]
                tables = { orders = "orders" }
                kafka = { brokers = "localhost:1", format = "json" }
                """);

        Result result = cluster.shunt("apply", folder.toString(), "--yes", "--hold");

        assertThat(admin.status().sources()).isEmpty();
        assertThat(result.exit()).isEqualTo(Exit.REFUSED);
        assertThat(admin.status().migrations()).isEmpty();
    }

    @Test
    void aRenameToANameWithALineBreakIsRevertedWithItsValues() throws SQLException {
        apply("CREATE TABLE prices (id INT PRIMARY KEY, p INT);", LOSSY);
        execute("INSERT INTO prices VALUES (1, 7)");
        apply("CREATE TABLE prices (id INT PRIMARY KEY, \"Unit\nprice\" /* renamed from p */ INT, q INT);", LOSSY);

        assertThat(cluster.shunt("revert", "--yes", "--allow-data-loss").exit()).isZero();

        assertThat(query("SELECT p FROM prices")).isEqualTo("7");
    }

    @Test
    void aBaseThatCannotBeWrittenStopsAnApplyBeforeItBegins() throws IOException {
        apply(orders("", 0), LOSSY);
        Path folder = cluster.graph(KEPT);
        Files.createFile(folder.resolve(".shunt"));
        int migrations = admin.history().migrations().size();

        Result result = cluster.shunt("apply", folder.toString(), "--yes", "--track", "--allow-data-loss");

        assertThat(result.exit()).isEqualTo(Exit.BAD_INPUT);
        assertThat(admin.history().migrations()).hasSize(migrations);
    }

    @Test
    void aFailureAfterTheMigrationHasBegunDoesNotSayThatNothingChanged() throws IOException {
        Path folder = cluster.graph(orders("", 0));
        // This passes the first trial, and fails only when the base is written.
        Files.createDirectories(folder.resolve(".shunt/next"));

        Result result = cluster.shunt("apply", folder.toString(), "--yes", "--track");

        assertThat(result.exit()).isEqualTo(Exit.UNREACHABLE);
        assertThat(result.err()).contains("shunt wait");
    }

    @Test
    void aRenameIsNotRevertedOnceTheTableHasAnotherNameStill() {
        apply("CREATE TABLE a (id INT PRIMARY KEY);", LOSSY);
        long first = apply("CREATE TABLE b /* renamed from a */ (id INT PRIMARY KEY);", LOSSY);
        long second = apply("CREATE TABLE c /* renamed from b */ (id INT PRIMARY KEY);", HOLD);
        assertThat(refusalToRevert(first)).contains("b is being changed in migration " + second);

        admin.promote(second);

        assertThat(refusalToRevert(first)).contains("b was changed in migration " + second);
    }

    @Test
    void aRevertDoesNotDropALaterTableWithTheSameText() {
        long first = apply(orders("", 0), LOSSY);
        apply(KEPT, LOSSY);
        assertThat(admin.undo(Optional.of(first)).problem()).isEmpty();

        long again = apply(orders("", 0), LOSSY);

        assertThat(refusalToRevert(first)).contains("was changed in migration " + again);
    }

    @Test
    void aRevertToRetainedStateThatFailsOnARowIsRolledBack() throws SQLException {
        String graph = """
                CREATE TABLE t (id INT PRIMARY KEY, k INT, a INT, b INT);
                CREATE MATERIALIZED VIEW ratios AS SELECT k, sum(a / %s) AS ratio FROM t GROUP BY k;""";
        var retaining = new PlanOptions(false, false, true, Optional.empty(), 600_000);
        apply(graph.formatted("b"), LOSSY);
        apply(graph.formatted("NULLIF(b, 0)"), retaining);
        execute("INSERT INTO t VALUES (1, 1, 10, 2), (2, 1, 10, 0)");

        MigrationReport back = admin.follow(begin(request(graph.formatted("b"), retaining), ME), _ -> {});

        assertThat(back.phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(back.detail()).contains("ratios fails", "division by zero");
        assertThat(query("SELECT ratio FROM ratios")).isEqualTo("5");
        long held = apply(graph.formatted("b"), retaining.holding(true));
        assertThat(admin.promote(held).problem()).isPresent();
        execute("DELETE FROM t WHERE id = 2; FLUSH");
        assertThat(admin.promote(held).problem()).isEmpty();
    }

    @Test
    void aHealthyViewIsNotRedefinedToReadOneThatFails() throws SQLException {
        String graph = """
                CREATE TABLE u (id INT PRIMARY KEY, b INT);
                CREATE MATERIALIZED VIEW shares AS SELECT id, 10 / b AS share FROM u;
                CREATE MATERIALIZED VIEW shown AS SELECT %s;""";
        apply(graph.formatted("id, b AS share FROM u"), LOSSY);
        execute("INSERT INTO u VALUES (1, 0)");

        MigrationReport begun = begin(request(graph.formatted("id, share FROM shares"), LOSSY), ME);

        assertThat(admin.follow(begun, _ -> {}).phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(query("SELECT share FROM shown")).isEqualTo("0");
    }

    @Test
    void promoteAndCancelTakeNoColleaguesMigrationWithoutItsNumber() {
        apply(orders("", 0), LOSSY);
        apply(orders("", 1), HOLD);
        long bobs = begin(request(orders("", 2), HOLD), "bob").id();
        assertThat(cluster.shunt("promote").exit()).isZero();
        eventually(() -> assertThat(admin.watch(bobs).phase()).isEqualTo(Phase.HELD));

        for (var again : List.of("promote", "cancel").stream()
                .map(command -> CompletableFuture.supplyAsync(() -> cluster.shunt(command)))
                .toList()) {
            assertThat(again.join().exit()).isEqualTo(Exit.REFUSED);
        }

        assertThat(admin.watch(bobs).phase()).isEqualTo(Phase.HELD);
    }

    @Test
    void aTimeZoneIsKeptThoughNoViewDependsOnItYet() {
        String zoned = KEPT + "SET TIME ZONE 'Asia/Tokyo';";
        assertThat(cluster.shunt("plan", cluster.graph(zoned).toString()).out()).contains("time zone");

        apply(zoned, LOSSY);

        assertThat(live()).contains("Asia/Tokyo");
        assertThat(send(request(zoned + " -- Again.", LOSSY), ME)).isEqualTo(ApplyReply.NOTHING_TO_DO);
    }

    private static String orders(String columns, int least) {
        return KEPT + """
                CREATE TABLE orders (id INT PRIMARY KEY%s);
                CREATE MATERIALIZED VIEW large AS SELECT id FROM orders WHERE id > %d;
                """.formatted(columns, least);
    }

    private static Edits edits(String base, String folder, List<Long> pending) {
        return new Edits(GraphText.editsBetween(files(base), files(folder)), true, false, pending);
    }

    private static List<SourceFile> files(String sql) {
        return List.of(new SourceFile("graph.sql", sql));
    }

    /** What these tests refuse is refused even to someone who may undo other people's migrations. */
    private static PlanRequest request(String sql, PlanOptions options) {
        return new PlanRequest(files(sql), options).overwriting(true);
    }

    private static ApplyReply send(PlanRequest request, String author) {
        return admin.apply(ApplyRequest.of(request, UUID.randomUUID().toString(), author));
    }

    private static ApplyReply sendSaved(PlanRequest request, Optional<Expectation> seen) {
        return admin.apply(
                ApplyRequest.of(request, UUID.randomUUID().toString(), ME).expecting(seen));
    }

    private static long revision() throws SQLException {
        return Json.read(query("CALL shunt.revision('{}')"), Revision.class).number();
    }

    private static ApplyReply call(String command, String json) throws SQLException {
        return Json.read(query("CALL shunt.%s('%s')".formatted(command, json)), ApplyReply.class);
    }

    private static Phase follow(ApplyReply reply) {
        return admin.follow(reply.migration().orElseThrow(() -> new AssertionError(reply)), _ -> {})
                .phase();
    }

    private static MigrationReport begin(PlanRequest request, String author) {
        ApplyReply reply = send(request, author);
        return reply.migration().orElseThrow(() -> new AssertionError(reply));
    }

    /** Gives the migration's number, once it is live or held. */
    private static long apply(String sql, PlanOptions options) {
        MigrationReport outcome = admin.follow(begin(request(sql, options), ME), _ -> {});
        assertThat(outcome.phase()).isEqualTo(options.hold() ? Phase.HELD : Phase.DONE);
        return outcome.id();
    }

    private static String refusalToRevert(long migration) {
        Undo undo = admin.undo(Optional.of(migration));
        return undo.problem().orElseThrow(() -> new AssertionError(undo)).message();
    }

    private static String live() {
        return GraphFolder.asOneScript(admin.liveSources());
    }

    private static void execute(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, sql);
        }
    }

    private static String query(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, sql).getFirst().getFirst();
        }
    }
}
