package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.track.BaseFile;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sources and sinks change as views do. Their broker never answers, as only the declarations matter here. */
class DeclarationsIT {
    private static final String TABLES = "CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT PRIMARY KEY);\n";
    private static final String GRAPH = TABLES + "CREATE VIEW v WITH (changelog = '1 hour') AS SELECT id FROM a;\n";
    private static final String BROKER = "127.0.0.1:" + Ports.reserve(1);
    private static final String SINK = """
            [sinks.out]
            view = "v"
            key = "id"
            kafka = { brokers = "%s", topic = "out" }
            """.formatted(BROKER);

    @TempDir
    private static Path root;

    private static SourceRig rig;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(root, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void startAfresh() throws IOException {
        rig.admin.status().migrations().reversed().forEach(unfinished -> rig.admin.cancel(unfinished.id()));
        succeed(folder(GRAPH, ""), "--overwrite", "--allow-data-loss");
    }

    @Test
    void aFolderWithABaseChangesOnlyWhatWasEditedInIt() throws IOException {
        Path anns = folder(GRAPH, source("a", "first"));
        succeed(anns, "--track");
        Path bobs = root.resolve("export/graph");
        assertThat(rig.cluster.shunt("export", bobs.toString()).exit()).isZero();

        succeed(with(bobs, "window = \"10m\""));
        assertThat(sources()).containsExactly("a");
        succeed(with(bobs, source("b", "b")));
        assertThat(sources()).containsExactly("a", "b");
        succeed(with(anns, ""));
        assertThat(sources()).containsExactly("b");
    }

    @Test
    void aColleaguesDeclarationIsReplacedOnlyWithOverwrite() throws IOException {
        Path own = folder(GRAPH, source("a", "first"));
        succeed(own, "--track");
        succeed(folder(GRAPH, source("a", "bobs")), "--author", "bob", "--overwrite");

        refuse(with(own, source("a", "mine")), "both edited source a");
        refuse(folder(GRAPH, ""), "would undo the change to source a");
        succeed(own, "--overwrite");
    }

    @Test
    void aSinkIsAnEditSinceTheNamedBase() throws IOException {
        succeed(folder(GRAPH, SINK), "--base", folder(GRAPH, "").toString());

        assertThat(sinks()).containsExactly("out");
    }

    @Test
    void soItIsIfTheBaseFindsTheSameFile() throws IOException {
        Path project = folder(GRAPH, SINK);
        Path old = Files.writeString(project.resolve("old.sql"), GRAPH);
        succeed(project.resolve("graph.sql"), "--base", old.toString());
        assertThat(sinks()).containsExactly("out");
    }

    @Test
    void aQueuedMigrationKeepsItsOwnSourceThroughARestartAndSparesALaterOne() throws IOException {
        long hold = hold(GRAPH.replace("FROM a", "FROM a WHERE id > 1"));
        Path slow = folder(GRAPH.replace("FROM a", "FROM a WHERE id > 2"), source("a", "a"));
        var applying = CompletableFuture.runAsync(() -> succeed(slow));
        eventually(() -> assertThat(rig.admin.status().migrations())
                .extracting(MigrationReport::phase)
                .contains(Phase.QUEUED));
        refuse(folder(GRAPH, ""), "will change source a");
        succeed(folder(GRAPH, source("b", "b")), "--base", folder(GRAPH, "").toString(), "--author", "bob");
        assertThat(sources()).containsExactly("b");

        rig.cluster.signal("KILL", 0);
        rig.cluster.up();
        rig.admin.cancel(hold);
        applying.join();

        assertThat(sources()).containsExactly("a", "b");
        assertThat(rig.cluster.shunt("history").out()).contains("Created: source a", "Created: source b");
    }

    @Test
    void aRequestThatWasMadeBeforeAnotherChangeIsRefused() throws IOException {
        succeed(folder(GRAPH, source("a", "first")));
        ApplyRequest late = SourceDeclarations.request(rig.admin, Map.of());
        succeed(folder(GRAPH, source("a", "second")));

        assertThat(rig.admin.apply(late).problem().orElseThrow().message())
                .contains("source a was changed in migration");
        assertThat(sources()).containsExactly("a");
    }

    @Test
    void aSinkIsRefusedOnAViewThatAHoldDrops() throws IOException {
        long hold = hold(TABLES);

        refuse(folder(GRAPH, SINK), "shunt cancel " + hold);
        assertThat(sinks()).isEmpty();
    }

    @Test
    void aSavedPlanHasItsDeclarationsAndASinkCanGoWithItsView() throws IOException {
        Path plan = root.resolve("sink.plan");
        assertThat(rig.cluster
                        .shunt("plan", folder(GRAPH, SINK).toString(), "--out", plan.toString())
                        .out())
                .contains("+ sink out");
        succeed(plan);
        assertThat(sinks()).containsExactly("out");
        assertThat(rig.cluster.shunt("revert", "--yes").err()).contains("changed only sources or sinks");

        succeed(folder(TABLES, ""));
        assertThat(sinks()).isEmpty();
    }

    @Test
    void anEarlierReleasesBaseKeepsItsFingerprintAndLearnsNothingFalseFromASavedPlan() throws IOException {
        Path own = folder(GRAPH, source("a", "a"));
        succeed(own, "--track");
        BaseFile base = BaseFile.of(own, Optional.empty(), rig.admin.graphId().orElseThrow());
        base.update(now -> new BaseFile.Contents(now.files(), List.of(), Optional.of("earlier"), Optional.empty()));
        Path plan = root.resolve("source.plan");
        with(own, source("a", "a") + source("b", "b"));
        assertThat(rig.cluster
                        .shunt("plan", own.toString(), "--out", plan.toString())
                        .exit())
                .isZero();
        succeed(plan);

        succeed(with(own, source("b", "b")), "--overwrite");

        assertThat(sources()).containsExactly("b");
        assertThat(base.update(now -> now).feeds()).contains("earlier");
    }

    @Test
    void aSavedPlanOnAnEarlierReleasesBaseCanBeUndone() throws IOException {
        Path own = folder(GRAPH, "");
        succeed(own, "--track");
        BaseFile base = BaseFile.of(own, Optional.empty(), rig.admin.graphId().orElseThrow());
        Path plan = root.resolve("undone.plan");
        with(own, source("a", "a"));
        assertThat(rig.cluster
                        .shunt("plan", own.toString(), "--out", plan.toString())
                        .exit())
                .isZero();
        Optional<String> noFeeds = Optional.of(Expectation.fingerprintOf(List.of(Declarations.NONE.sources())));
        base.update(now -> new BaseFile.Contents(now.files(), List.of(), noFeeds, Optional.empty()));
        succeed(plan);
        assertThat(sources()).containsExactly("a");

        succeed(with(own, ""), "--overwrite");

        assertThat(sources()).isEmpty();
    }

    private static String source(String table, String topic) {
        return """
                [sources.%1$s]
                tables = { %1$s = "%2$s" }
                kafka = { brokers = "%3$s", format = "json" }
                """.formatted(table, topic, BROKER);
    }

    private static Path folder(String sql, String toml) throws IOException {
        Path folder = Files.createTempDirectory(root, "graph");
        Files.writeString(folder.resolve("graph.sql"), sql);
        return with(folder, toml);
    }

    private static Path with(Path folder, String toml) throws IOException {
        return Files.writeString(folder.resolve("shunt.toml"), toml).getParent();
    }

    private static long hold(String sql) throws IOException {
        succeed(folder(sql, ""), "--hold");
        return rig.admin.status().migrations().getFirst().id();
    }

    private static void succeed(Path graph, String... flags) {
        LocalCluster.Result result = apply(graph, flags);
        assertThat(result.exit()).as(result.err()).isZero();
    }

    private static void refuse(Path graph, String why) {
        LocalCluster.Result result = apply(graph);
        assertThat(result.err()).contains(why);
        assertThat(result.exit()).isEqualTo(Exit.REFUSED);
    }

    private static LocalCluster.Result apply(Path graph, String... flags) {
        return rig.cluster.shunt(Stream.concat(Stream.of("apply", graph.toString(), "--yes"), Stream.of(flags))
                .toArray(String[]::new));
    }

    private static List<String> sources() {
        return rig.admin.sources().stream()
                .filter(source -> source.state() != SourceStatus.State.REMOVED)
                .map(SourceStatus::name)
                .toList();
    }

    private static List<String> sinks() {
        return rig.admin.status().sinks().stream().map(SinkStatus::name).toList();
    }
}
