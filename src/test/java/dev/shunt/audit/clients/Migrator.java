package dev.shunt.audit.clients;

import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Recorder;
import dev.shunt.audit.model.Edit;
import dev.shunt.audit.model.Graph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Changes the graph again and again, in every way that the command line offers. */
final class Migrator {
    private static final int UNREACHABLE = 5;
    private static final int MOST_RUNS = 10;

    private final Launcher launcher;
    private final Recorder recorder;
    private final Random random;
    private final List<Kind> kindsLeft = new ArrayList<>();
    private final List<Edit> editsLeft = new ArrayList<>();
    private Graph live = Graph.FIRST;
    private int editions = live.edition();

    Migrator(Launcher launcher, Recorder recorder, Random random) {
        this.launcher = launcher;
        this.recorder = recorder;
        this.random = random;
    }

    void create(Runnable load) {
        Command first = apply(live, live.sql());
        if (first.exit() != 0) {
            throw new IllegalStateException("The first graph could not be applied: " + first.output());
        }
        load.run();
        settle(Kind.APPLY, first);
    }

    void migrate() {
        Graph next = nextGraph();
        Kind kind = draw(kindsLeft, Kind.values());
        switch (kind) {
            case APPLY -> settle(kind, apply(next, next.sql()));
            case REVERT -> applyAndRevert(next);
            case ATTACH -> killAndAttach(next);
            case CANCEL -> applyAndCancel(next);
            case RACE -> race(next, nextGraph());
            case FAILING_ROW -> settle(kind, apply(next, next.failingSql()));
            case DATA_LOSS -> settle(kind, apply(next, next.sqlWithoutATable()));
            case BAD_INPUT -> settle(kind, apply(next, next.invalidSql()));
        }
    }

    private void applyAndRevert(Graph next) {
        Graph before = live;
        settle(Kind.APPLY, apply(next, next.sql()));
        if (live.equals(next)) {
            settle(Kind.REVERT, persist(before, recorder.now(), () -> launcher.start("revert", "--yes", "--json")));
        }
    }

    private void killAndAttach(Graph next) {
        long start = recorder.now();
        Launcher.Running first = launcher.apply(next.sql());
        Pause.until(10, () -> !first.process().isAlive() || launcher.target().isMigrating(anyNode()));
        first.kill();
        settle(Kind.ATTACH, persist(next, start, () -> launcher.apply(next.sql())));
    }

    /** The command takes about as long to start as a migration takes, so every other cancel does without it. */
    private void applyAndCancel(Graph next) {
        var applying = inBackground(next);
        if (random.nextBoolean()) {
            Pause.millis(100 + random.nextInt(500));
            launcher.start("cancel").exit();
        } else {
            int node = anyNode();
            Pause.until(10, () -> applying.isDone() || launcher.target().isMigrating(node));
            launcher.target().cancel(node);
        }
        settle(Kind.CANCEL, applying.join());
    }

    private void race(Graph one, Graph other) {
        var first = inBackground(one);
        var second = inBackground(other);
        settle(Kind.RACE, first.join(), second.join());
    }

    private CompletableFuture<Command> inBackground(Graph graph) {
        return CompletableFuture.supplyAsync(() -> apply(graph, graph.sql()), Thread::startVirtualThread);
    }

    private Command apply(Graph graph, String sql) {
        return persist(graph, recorder.now(), () -> launcher.apply(sql));
    }

    private Command persist(Graph graph, long start, Supplier<Launcher.Running> command) {
        for (int runs = 1; ; runs++) {
            Launcher.Running running = command.get();
            int exit = running.exit();
            if (exit != UNREACHABLE || runs == MOST_RUNS) {
                return new Command(graph, start, recorder.now(), runs, exit, running.output());
            }
            Pause.seconds(5);
        }
    }

    private void settle(Kind kind, Command... commands) {
        int edition = liveEdition();
        for (Command command : commands) {
            if (command.graph().edition() == edition) {
                live = command.graph();
            }
        }
        recorder.add(new Migration(kind, List.of(commands), edition));
    }

    private int liveEdition() {
        var reads = new ArrayList<Read>();
        boolean answered = Pause.until(300, () -> {
            int node = anyNode();
            if (launcher.target().status(node).isPresent()) {
                try (var link = new Link(launcher.target(), node, recorder)) {
                    reads.add(new Reader(link, random).inOneStatement());
                }
            }
            return !reads.isEmpty() && reads.getLast().call().done();
        });
        return answered ? reads.getLast().point().edition() : 0;
    }

    private Graph nextGraph() {
        return live.toggled(draw(editsLeft, Edit.values()), ++editions);
    }

    private int anyNode() {
        return random.nextInt(launcher.target().size());
    }

    /** As from a deck of cards, so that even a short run meets every one. */
    private <T> T draw(List<T> deck, T[] all) {
        if (deck.isEmpty()) {
            deck.addAll(List.of(all));
            Collections.shuffle(deck, random);
        }
        return deck.removeLast();
    }
}
