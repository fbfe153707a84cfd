package dev.shunt.demo;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.Impact;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.ThrowawayCluster;
import dev.shunt.workload.ConnectionSource;
import dev.shunt.workload.Loader;
import dev.shunt.workload.Routines;
import dev.shunt.workload.Traffic;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Loads Larkspur into a cluster, and plays its scenes under traffic, checking the answers after each. */
public final class Demo {
    /** How the demo's progress is shown. */
    public interface Narrator {
        void scene(String title);

        void say(String text);

        void show(MigrationApi.Explanation plan);

        /** Shows the migration until it has ended, and gives the outcome. */
        MigrationReport watch(MigrationReport migration, AdminClient admin);
    }

    private interface Scenes {
        void play() throws IOException, InterruptedException, SQLException;
    }

    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration TOO_SHORT_A_WINDOW = Duration.ofSeconds(1);

    /** Long enough for the scans to have begun, and too short for a checkpoint to hold their end. */
    private static final Duration BEFORE_THE_KILL = Duration.ofMillis(150);

    private static final int LOADERS = 3;

    private final ThrowawayCluster cluster;
    private final ClusterUrl url;
    private final AdminClient admin;
    private final Workload workload;
    private final Narrator narrator;
    private final AnalystFolder draft;
    private final Answers answers;

    public Demo(ThrowawayCluster cluster, ClusterUrl url, AdminClient admin, Workload workload, Narrator narrator) {
        this.cluster = cluster;
        this.url = url;
        this.admin = admin;
        this.workload = workload;
        this.narrator = narrator;
        draft = new AnalystFolder(workload);
        answers = new Answers(admin);
    }

    public void play(int changesPerSecond, long seed) throws IOException, InterruptedException, SQLException {
        load();
        narrator.say("Writing %,d changes a second from here on.".formatted(changesPerSecond));
        var traffic = new Traffic(workload, seed, changesPerSecond);
        under(traffic, admin.status().coordinator(), () -> {
            change("1. A refactor is free", "01");
            change("2. New aggregates are filled in beside the old ones", "04");
            change("3. An edit above 180 views touches only the 6 that use the column", "05");
            refusal("4. A change that does not fit its window is refused before it starts", "12");
        });
        int victim = admin.status().coordinator();
        under(
                traffic,
                victim,
                () -> failover("5. The same change without a window, and its coordinator killed", victim));
        try (Connection reader = url.connect(other(victim, 0), LOGIN_TIMEOUT)) {
            narrator.say(answers.writesKept(reader));
        }
        narrator.say("Starting node " + victim + " again.");
        cluster.restart();
        narrator.say(answers.verified(admin.subjects().views()));
    }

    private void load() {
        narrator.say("Loading %,d rows into %d tables."
                .formatted(workload.rows(), workload.tables().size()));
        requireDone(admin.follow(start(draft.baseTables()), _ -> {}));
        Loader.load(
                number -> url.connect(number % url.addresses().size(), LOGIN_TIMEOUT),
                workload.tables(),
                LOADERS,
                Loader::copy);
        narrator.say("Building %d views."
                .formatted(workload.graph().size() - workload.tables().size()));
        requireDone(narrator.watch(start(draft.files()), admin));
    }

    /** A writer whose own node dies cannot know the outcome of its last write, so none connects to {@code spared}. */
    private void under(Traffic traffic, int spared, Scenes scenes)
            throws IOException, InterruptedException, SQLException {
        ConnectionSource connections = number -> url.connect(other(spared, number), LOGIN_TIMEOUT);
        try (var routines = new Routines(connections)) {
            traffic.start(routines, answers::acknowledged);
            scenes.play();
        }
    }

    private int other(int node, int number) {
        int nodes = url.addresses().size();
        return (node + 1 + number % (nodes - 1)) % nodes;
    }

    private void change(String title, String number) {
        narrator.scene(title);
        narrator.say(draft.edit(number) + ":\n");
        MigrationApi.Explanation plan = admin.explain(request(draft.files(), Budget.UNLIMITED));
        plan.plan().problem().ifPresent(Demo::fail);
        narrator.show(plan);
        requireDone(narrator.watch(start(draft.files()), admin));
        narrator.say(answers.verified(plan.impact().orElseThrow().effects().stream()
                .map(Impact.Effect::name)
                .toList()));
    }

    private void refusal(String title, String number) {
        narrator.scene(title);
        narrator.say(draft.edit(number) + ", with --window " + TOO_SHORT_A_WINDOW.toSeconds() + "s:\n");
        var window = new Budget(
                Optional.of(TOO_SHORT_A_WINDOW.toMillis()), Optional.empty(), Optional.empty(), Optional.empty());
        narrator.say(apply(draft.files(), window)
                .problem()
                .orElseThrow(() -> new IllegalStateException("the change was not refused"))
                .message());
    }

    private void failover(String title, int coordinator) throws IOException, InterruptedException {
        narrator.scene(title);
        MigrationReport started = start(draft.files());
        Thread.sleep(BEFORE_THE_KILL);
        cluster.kill(coordinator);
        narrator.say("Migration %d is filling the new state of %d views. kill -9 to node %d, its coordinator."
                .formatted(started.id(), started.work().size(), coordinator));
        requireDone(narrator.watch(started, admin));
        narrator.say(
                "Node %d took over, and finished it.".formatted(admin.status().coordinator()));
    }

    private MigrationReport start(List<SourceFile> graph) {
        MigrationApi.ApplyReply reply = apply(graph, Budget.UNLIMITED);
        reply.problem().ifPresent(Demo::fail);
        return reply.migration().orElseThrow();
    }

    private MigrationApi.ApplyReply apply(List<SourceFile> graph, Budget budget) {
        return admin.apply(MigrationApi.ApplyRequest.of(
                request(graph, budget), UUID.randomUUID().toString(), "demo"));
    }

    private static MigrationApi.PlanRequest request(List<SourceFile> graph, Budget budget) {
        return new MigrationApi.PlanRequest(graph, new PlanOptions(false, false, false, Optional.of(budget)));
    }

    private static void requireDone(MigrationReport outcome) {
        if (outcome.phase() != Phase.DONE) {
            throw new IllegalStateException("the migration was rolled back: " + outcome.detail());
        }
    }

    private static void fail(Problem problem) {
        throw new IllegalStateException(problem.message());
    }
}
