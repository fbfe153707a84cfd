package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.SourceApi.MergeDeclarations;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Ports;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One change follows a new table, and has a live view read it. */
class SourceSplitIT {
    private static final String USERS = "CREATE TABLE users (id INT PRIMARY KEY);";
    private static final String PROFILES = "CREATE TABLE profiles (id INT PRIMARY KEY);";
    private static final String BEFORE = USERS + "CREATE VIEW people AS SELECT count(*) AS n FROM users;";
    private static final String JOINED =
            USERS + PROFILES + "CREATE VIEW people AS SELECT count(*) AS n FROM users JOIN profiles USING (id);";

    @TempDir
    private static Path folder;

    private static SourceRig rig;
    private Upstream origin;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void followUsers() throws SQLException {
        origin = new Upstream();
        origin.execute(
                USERS + PROFILES
                        + "INSERT INTO users SELECT generate_series(1, 100); INSERT INTO profiles SELECT generate_series(1, 70)");
        rig.cluster.apply(BEFORE, "--allow-data-loss");
        rig.declare(shop("users"));
        rig.await("shop", State.STREAMING, "");
    }

    @AfterEach
    void forget() throws SQLException {
        rig.admin.status().migrations().forEach(unfinished -> rig.admin.cancel(unfinished.id()));
        rig.forgetAll();
        rig.cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss", "--allow-mass-drop");
        origin.close();
    }

    @Test
    void theViewKeepsItsAnswerUntilTheCopyCanBeReadThoughTheNodeIsKilled() throws SQLException {
        PlanRequest change = request(JOINED, shop("users", "profiles"));
        var shown = rig.admin.explain(change);
        assertThat(shown.plan().notices().waitsFor())
                .extracting(Blocker::inWords)
                .singleElement()
                .asString()
                .contains("source shop", "profiles");

        MigrationReport begun;
        try (var _ = lockProfiles()) {
            begun = rig.admin
                    .apply(asApply(change).expecting(shown.expectation()))
                    .migration()
                    .orElseThrow();
            awaitTheCopy();
            rig.cluster.signal("KILL", 0);
            rig.cluster.up();
            awaitTheCopy();
        }
        requireLive(begun, "70");
    }

    @Test
    void theTableThatItReplacesIsFollowedUntilTheSwap() throws SQLException {
        MigrationReport begun;
        try (var _ = lockProfiles()) {
            begun = begin(PROFILES + "CREATE VIEW people AS SELECT count(*) AS n FROM profiles;", shop("profiles"));
            awaitTheCopy();
            origin.execute("INSERT INTO users VALUES (0)");
            rig.awaitRows("TABLE people", "101");
        }
        requireLive(begun, "70");
        assertThat(rig.status("shop").tables()).containsExactly("profiles");
    }

    @Test
    void noRevertBringsBackATableThatNothingFollowsAnyMore() {
        MigrationReport begun =
                begin(PROFILES + "CREATE VIEW people AS SELECT count(*) AS n FROM profiles;", shop("profiles"));
        requireLive(begun, "70");

        for (Optional<Long> migration : List.of(Optional.<Long>empty(), Optional.of(begun.id()))) {
            assertThat(rig.admin.undo(migration).problem())
                    .hasValueSatisfying(problem -> assertThat(problem.message()).contains("users", "shunt.toml"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noRevertTurnsAViewToATableThatIsNoLongerFollowed(boolean inOneChange) {
        String tables = USERS + PROFILES + "CREATE VIEW ids AS SELECT id FROM users;";
        requireLive(begin(tables + "CREATE VIEW people AS SELECT count(*) AS n FROM ids;", shop("users")), "100");
        String moved = tables + "CREATE VIEW people AS SELECT count(*) AS n FROM profiles;";
        MigrationReport begun = begin(moved, inOneChange ? shop("profiles") : shop("users", "profiles"));
        requireLive(begun, "70");
        if (!inOneChange) {
            assertThat(rig.admin.undo(Optional.of(begun.id())).problem()).isEmpty();
            rig.declare(shop("profiles"));
        }

        assertThat(rig.admin.undo(Optional.of(begun.id())).problem())
                .hasValueSatisfying(
                        problem -> assertThat(problem.message()).contains("people would read users", "shunt.toml"));
        assertThat(rig.admin.undo(Optional.empty()).problem()).isPresent();
    }

    @Test
    void norIfThatTableWasRenamedToo() {
        String people = PROFILES + "CREATE VIEW people AS SELECT count(*) AS n FROM %s;";
        requireLive(begin(USERS + people.formatted("users"), shop("users")), "100");
        String renamed = USERS.replace("TABLE users", "TABLE old_users /* renamed from users */");
        MigrationReport begun = begin(renamed + people.formatted("profiles"), shop("profiles"));
        requireLive(begun, "70");

        for (Optional<Long> migration : List.of(Optional.<Long>empty(), Optional.of(begun.id()))) {
            assertThat(rig.admin.undo(migration).problem())
                    .hasValueSatisfying(problem -> assertThat(problem.message()).contains("people would read users"));
        }
    }

    @Test
    void aViewOfATableThatClientsWriteIsRevertedThoughASourceHasChanged() {
        String notes = BEFORE + "CREATE TABLE notes (id INT PRIMARY KEY);";
        requireLive(begin(notes + "CREATE VIEW noted AS SELECT id FROM notes;", shop("users")), "100");
        MigrationReport begun = begin(notes + "CREATE VIEW noted AS SELECT id FROM notes WHERE id > 0;", shop("users"));
        requireLive(begun, "100");
        rig.apply(
                notes + PROFILES + "CREATE VIEW noted AS SELECT id FROM notes WHERE id > 0;",
                shop("users", "profiles"));

        assertThat(rig.admin.undo(Optional.of(begun.id())).problem()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"DROP TABLE profiles, with a table profiles", "ALTER TABLE profiles DROP CONSTRAINT profiles_pkey, key"
    })
    void aTableThatTheOriginCannotGiveIsNotAdded(String trouble, String reason) {
        origin.execute(trouble);

        requireRefusedAhead(begin(JOINED, shop("users", "profiles")), reason);

        assertThat(rig.status("shop").tables()).containsExactly("users");
        origin.execute("INSERT INTO users VALUES (0)");
        rig.awaitRows("TABLE people", "101");
    }

    @Test
    void aTopicThatKafkaLacksIsNotAdded(@TempDir Path logs) throws Exception {
        try (var broker = new KafkaBroker(logs)) {
            // Returns once the broker serves. One that cannot be asked is no reason to refuse.
            broker.createTopic("another", 1);
            var sources = new HashMap<>(shop("users"));
            sources.put("crm", SourceRig.topic(broker, "profiles", SourceSpec.Format.JSON, Optional.empty()));

            requireRefusedAhead(begin(JOINED, sources), "no topic profiles");

            broker.createTopic("profiles", 1);
            requireLive(begin(JOINED, sources), "0");
            rig.forgetAll();
        }
    }

    private static void requireRefusedAhead(MigrationReport begun, String reason) {
        eventually(() -> assertThat(rig.admin.status().migrations()).isEmpty());
        MigrationReport outcome = rig.admin.follow(begun, _ -> {});
        assertThat(outcome.phase()).isEqualTo(Phase.REFUSED);
        assertThat(outcome.detail()).contains(reason);
        assertThat(rig.query("SELECT tablename FROM pg_tables"))
                .contains(List.of("users"))
                .doesNotContain(List.of("profiles"));
    }

    @Test
    void aCancelLeavesTheViewAndALaterHoldWaitsToo() throws SQLException {
        MigrationReport hold;
        try (var _ = lockProfiles()) {
            MigrationReport begun = begin(JOINED, shop("users", "profiles"));
            awaitTheCopy();
            assertThat(rig.admin.cancel(begun.id()).phase()).isEqualTo(Phase.ROLLED_BACK);

            var held = new PlanRequest(files(JOINED), options().holding(true));
            hold = rig.admin.apply(asApply(held)).migration().orElseThrow();
            awaitTheCopy();
        }
        assertThat(rig.admin.follow(hold, _ -> {}).phase()).isEqualTo(Phase.HELD);
        assertThat(rig.query("SELECT * FROM people, held.people h")).containsExactly(List.of("100", "70"));
    }

    @Test
    void theSameFolderAttachesInMidCopyAndIsNotInConflictWithItsOwnTables() throws SQLException {
        String graph = PROFILES + "CREATE VIEW people AS SELECT count(*) AS n FROM profiles;";
        Map<String, String> base = new Declarations(shop("users"), Map.of()).fingerprints();
        MigrationReport begun;
        try (var _ = lockProfiles()) {
            begun = begin(graph, shop("profiles"));
            awaitTheCopy();

            assertThat(begin(graph, shop("profiles")).id()).isEqualTo(begun.id());
            var again = new MergeDeclarations(
                    new Declarations(shop("profiles"), Map.of()),
                    Optional.of(base),
                    false,
                    List.of(),
                    false,
                    System.getProperty("user.name"));
            assertThat(rig.admin.mergeDeclarations(again).problem()).isEmpty();
        }
        requireLive(begun, "70");
    }

    @Test
    void aNewSourceIsAwaited() throws SQLException {
        try (var second = new Upstream()) {
            second.execute(PROFILES + "INSERT INTO profiles SELECT generate_series(1, 30)");
            SourceSpec users = origin.source(Optional.empty(), "users");

            requireLive(begin(JOINED, Map.of("shop", users, "crm", second.source(Optional.empty(), "profiles"))), "30");
            rig.forgetAll();
        }
    }

    @Test
    void aCopyThatStopsRefusesTheChange() {
        origin.execute("ALTER TABLE profiles ALTER id TYPE BIGINT; INSERT INTO profiles VALUES (1e12)");

        MigrationReport outcome = rig.admin.follow(begin(JOINED, shop("users", "profiles")), _ -> {});

        assertThat(outcome.phase()).isEqualTo(Phase.REFUSED);
        assertThat(outcome.detail()).contains("people would read profiles", "stopped");
        assertThat(rig.query("TABLE people")).containsExactly(List.of("100"));
    }

    @Test
    void onlyALiveViewWaitsForAnOriginThatIsOutOfReach() {
        var nowhere = new SourceSpec.Postgres(
                "postgresql://127.0.0.1:%d/crm".formatted(Ports.reserve(1)),
                "postgres",
                "everything",
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        Map<String, SourceSpec> sources = Map.of(
                "shop",
                origin.source(Optional.empty(), "users"),
                "crm",
                new SourceSpec(
                        Map.of("profiles", "profiles"), Optional.empty(), Optional.of(nowhere), Optional.empty()));
        String added = "CREATE VIEW known AS SELECT count(*) AS n FROM profiles;";

        requireLive(begin(BEFORE + PROFILES + added, sources), "100");
        assertThat(rig.status("crm").feeds()).contains("known");

        begin(JOINED + added, sources);
        awaitBlocker("keeps trying to copy");
    }

    private void awaitTheCopy() {
        awaitBlocker("profiles, which it is copying");
    }

    private void awaitBlocker(String words) {
        eventually(() -> assertThat(rig.admin.status().migrations())
                .flatExtracting(MigrationReport::waitingFor)
                .anyMatch(blocker -> blocker.inWords().contains(words)));
        assertThat(rig.query("TABLE people")).containsExactly(List.of("100"));
    }

    /** It reads without a flush, as a client would once {@code apply} has ended. */
    private static void requireLive(MigrationReport begun, String people) {
        MigrationReport outcome = rig.admin.follow(begun, _ -> {});
        assertThat(outcome.phase()).as(outcome.detail()).isEqualTo(Phase.DONE);
        try (Connection reader = rig.cluster.connect(0)) {
            assertThat(Postgres.query(reader, "TABLE people")).containsExactly(List.of(people));
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private Connection lockProfiles() throws SQLException {
        Connection holder = origin.connect();
        Postgres.execute(holder, "BEGIN; LOCK profiles");
        return holder;
    }

    private Map<String, SourceSpec> shop(String... tables) {
        return Map.of("shop", origin.source(Optional.empty(), tables));
    }

    private static MigrationReport begin(String graph, Map<String, SourceSpec> sources) {
        ApplyReply reply = rig.admin.apply(asApply(request(graph, sources)));
        return reply.migration().orElseThrow(() -> new AssertionError(reply));
    }

    private static PlanRequest request(String graph, Map<String, SourceSpec> sources) {
        return new PlanRequest(files(graph), options()).declaring(SourceDeclarations.edits(rig.admin, sources));
    }

    private static ApplyRequest asApply(PlanRequest request) {
        return ApplyRequest.of(request, UUID.randomUUID().toString(), System.getProperty("user.name"));
    }

    private static List<SourceFile> files(String graph) {
        return List.of(new SourceFile("graph.sql", graph));
    }

    private static PlanOptions options() {
        return new PlanOptions(false, false, true, Optional.empty());
    }
}
