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
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes the graph again and again, in every way that the command line offers. */
final class Migrator {
    private static final int UNREACHABLE = 5;
    private static final int MOST_RUNS = 10;
    private static final Pattern REMEDY = Pattern.compile("would be admitted with (--[a-z-]+) (\\w+)");
    private static final List<String> IMPOSSIBLE_LIMITS = List.of("--window=1s", "--max-disk=1kB");

    /** The small ones stretch a rebuild, so that faults and cancels meet it halfway. */
    private static final List<String> SHARES = List.of("--cpu-share=100%", "--cpu-share=20%", "--cpu-share=5%");

    private static final List<Edit> EDITS = List.copyOf(EnumSet.complementOf(EnumSet.of(Edit.OTHER_JOIN_KEY)));

    /** The other kinds only follow a hold. */
    private static final List<Kind> OPENINGS = List.copyOf(EnumSet.range(Kind.APPLY, Kind.HOLD));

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
        Kind kind = draw(kindsLeft, OPENINGS);
        switch (kind) {
            case APPLY -> settle(kind, apply(next, next.sql()));
            case REVERT -> applyAndRevert(next);
            case ATTACH -> killAndAttach(next);
            case CANCEL -> applyAndCancel(next);
            case RACE -> race(next, nextGraph());
            case FAILING_ROW -> settle(kind, apply(next, next.failingSql()));
            case DATA_LOSS -> settle(kind, apply(next, next.sqlWithoutATable()));
            case BAD_INPUT -> settle(kind, apply(next, next.invalidSql()));
            case REBUILD -> settle(kind, rebuild(rejoined(next), anyOf(SHARES)).join());
            case CANCELLED_REBUILD -> rebuildAndCancel(rejoined(next));
            case OVER_BUDGET -> exceedALimitAndTakeItsRemedy(rejoined(next));
            case HOLD -> hold(random.nextBoolean() ? rejoined(next) : next);
            case BLOCKED, PROMOTE, DISCARD -> throw new IllegalStateException(kind + " without a hold");
        }
    }

    private void rebuildAndCancel(Graph next) {
        var applying = rebuild(next, anyOf(SHARES));
        int node = anyNode();
        Pause.until(10, () -> applying.isDone() || launcher.target().isMigrating(node));
        Pause.millis(random.nextInt(300));
        launcher.target().cancel(node);
        settle(Kind.CANCELLED_REBUILD, applying.join());
    }

    /** The remedy is a limit that the change only just fits, so a fault can make it late. It must finish all the same. */
    private void exceedALimitAndTakeItsRemedy(Graph next) {
        Command refused = rebuild(next, anyOf(IMPOSSIBLE_LIMITS)).join();
        settle(Kind.OVER_BUDGET, refused);
        Matcher remedy = REMEDY.matcher(refused.output());
        if (remedy.find()) {
            Graph again = new Graph(++editions, next.edits());
            settle(
                    Kind.REBUILD,
                    rebuild(again, remedy.group(1) + "=" + remedy.group(2)).join());
        }
    }

    private CompletableFuture<Command> rebuild(Graph graph, String limit) {
        return random.nextInt(3) == 0
                ? inBackground(graph, "--allow-rebuild", "--full-refresh", limit)
                : inBackground(graph, "--allow-rebuild", limit);
    }

    private void hold(Graph next) {
        Command hold = apply(next, next.sql(), "--hold", "--allow-rebuild");
        settle(Kind.HOLD, hold);
        if (hold.exit() != 0) {
            return;
        }
        Graph other = nextGraph();
        settle(Kind.BLOCKED, apply(other, other.sql(), "--no-wait"));
        for (int reads = 3 + random.nextInt(10); reads > 0; reads--) {
            if (read(Reader::readHeld).isEmpty()) {
                break;
            }
            Pause.millis(random.nextInt(500));
        }
        if (random.nextInt(3) == 0) {
            settle(Kind.DISCARD, persist(live, recorder.now(), () -> launcher.start("cancel", "--json")));
        } else {
            settle(Kind.PROMOTE, persist(next, recorder.now(), () -> launcher.start("promote", "--json")));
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
        var first = inBackground(one, "--no-wait");
        var second = inBackground(other, "--no-wait");
        settle(Kind.RACE, first.join(), second.join());
    }

    private CompletableFuture<Command> inBackground(Graph graph, String... flags) {
        return CompletableFuture.supplyAsync(() -> apply(graph, graph.sql(), flags), Thread::startVirtualThread);
    }

    private Command apply(Graph graph, String sql, String... flags) {
        return persist(graph, recorder.now(), () -> launcher.apply(sql, flags));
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
        int edition =
                read(Reader::inOneStatement).map(read -> read.point().edition()).orElse(0);
        for (Command command : commands) {
            if (command.graph().edition() == edition) {
                live = command.graph();
            }
        }
        recorder.add(new Migration(
                kind, List.of(commands), edition, ask(Migrator::newestMigration).orElse(0L)));
    }

    /** Asks any node that is up until one answers. */
    private <T> Optional<T> ask(Function<Link, Optional<T>> question) {
        var answers = new ArrayList<T>();
        Pause.until(300, () -> {
            int node = anyNode();
            if (launcher.target().status(node).isPresent()) {
                try (var link = new Link(launcher.target(), node, recorder)) {
                    question.apply(link).ifPresent(answers::add);
                }
            }
            return !answers.isEmpty();
        });
        return answers.stream().findAny();
    }

    private Optional<Read> read(Function<Reader, Read> how) {
        return ask(link -> Optional.of(how.apply(new Reader(link, random)))
                .filter(read -> read.call().done()));
    }

    private static Optional<Long> newestMigration(Link link) {
        var rows = new ArrayList<String>();
        link.call(() -> rows.addAll(link.run("SELECT max(id) FROM shunt.migrations")));
        return rows.stream().map(Long::valueOf).findAny();
    }

    private Graph nextGraph() {
        return live.toggled(draw(editsLeft, EDITS), ++editions);
    }

    private static Graph rejoined(Graph graph) {
        return graph.toggled(Edit.OTHER_JOIN_KEY, graph.edition());
    }

    private String anyOf(List<String> flags) {
        return flags.get(random.nextInt(flags.size()));
    }

    private int anyNode() {
        return random.nextInt(launcher.target().size());
    }

    /** As from a deck of cards, so that even a short run meets every one. */
    private <T> T draw(List<T> deck, List<T> all) {
        if (deck.isEmpty()) {
            deck.addAll(all);
            Collections.shuffle(deck, random);
        }
        return deck.removeLast();
    }
}
