package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.within;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.database.ChangePosition;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.ReleasedLedger;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Traffic;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.ReleasedBuild;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One seed's run: writes, reads and migrations through a storm, and then a calm. */
final class RandomRun {
    /** Longer than the coordinator waits before it moves a node's replicas and vote elsewhere. */
    private static final Duration LONG_ABSENCE = ofSeconds(70);

    private static final ScopedValue<ReleasedBuild> BESIDE = ScopedValue.newInstance();

    private final World world;
    private final SimulatedCluster cluster;
    private final boolean allowRebuild;
    private final boolean holds;
    private boolean slowNodes;
    private boolean heavyWritesInSeries = Boolean.getBoolean("simulation.series");
    private boolean team;
    private List<Feature> features = Feature.OF_VIEWS;
    private Definition first = Definition.PLAIN;
    private Runnable atEnd = () -> {};
    private Duration extraTime = Duration.ZERO;
    private Duration longestPause = ofSeconds(4);
    private boolean ending;

    private RandomRun(World world, boolean allowRebuild, boolean holds, boolean loads) {
        this(world, Setup.draw(world), allowRebuild, holds, loads);
    }

    private RandomRun(World world, Setup setup, boolean allowRebuild, boolean holds, boolean loads) {
        this.holds = holds;
        this.allowRebuild = allowRebuild;
        this.world = world;
        cluster = new SimulatedCluster(
                world, BESIDE.isBound() ? setup.atFeatureLevel(BESIDE.get().featureLevel()) : setup, loads);
        if (BESIDE.isBound()) {
            var voter = new ReleasedLedger(BESIDE.get());
            world.watch(new Observer() {
                @Override
                public void committed(Commit commit) {
                    var _ = voter.apply(commit.term(), commit.bytes());
                }
            });
        }
        world.trace("setup", cluster.setup);
    }

    /** Any of the runs below, at a release's feature level. Its own ledger must make the same of each entry. */
    static World beside(ReleasedBuild release, Supplier<World> run) {
        return ScopedValue.where(BESIDE, release).call(run::get);
    }

    static World of(long seed) {
        return of(seed, false);
    }

    /** With {@code holds}, most migrations are held for a while, and then promoted or cancelled. */
    static World of(long seed, boolean holds) {
        var world = new World(seed);
        new RandomRun(world, seed % 2 == 0, holds, false).run();
        return world;
    }

    /** Half the writes travel as files. */
    static World withLoads(long seed) {
        var world = new World(seed);
        new RandomRun(world, seed % 2 == 0, false, true).run();
        return world;
    }

    /** Loads of a few rows count as large, so other writes and reads come between their slices. */
    static World withLargeLoads(long seed) {
        var world = new World(seed);
        new RandomRun(world, withTinyLoads(world, Setup.draw(world)), seed % 2 == 0, seed % 3 == 0, true).run();
        return world;
    }

    /** Epochs are slow too, so that the loads last for seconds, and faults, migrations and heavy writes meet their twins. */
    static World withLongLoads(long seed) {
        return withLongLoads(seed, true, _ -> {});
    }

    /** Most of the loads are of a table that few migrations read, so that those are built, held and swapped in mid-load. */
    static World withLongLoadsOfOneTable(long seed) {
        return withLongLoads(seed, seed % 5 == 0, Traffic::alsoLoadCustomers);
    }

    /** Most of the loads are blind, and of the keys that other writers use. */
    static World withLongCopies(long seed) {
        return withLongLoads(seed, seed % 5 == 0, Traffic::alsoCopy);
    }

    /** The stores below most loads fall behind them. The seed picks among kinds of loads, holds, a team, heavy writes and subscribers. */
    static World withLoadRounds(long seed) {
        var world = new World(seed);
        var run = new RandomRun(
                world, withTinyLoads(world, Setup.draw(world)), seed % 2 == 0, seed % 13 < 3, seed % 5 == 0);
        if (seed % 17 < 4) {
            run.cluster.traffic.alsoLoadCustomers();
        } else {
            run.cluster.traffic.alsoCopy();
        }
        run.extraTime = ofSeconds(20);
        run.longestPause = ofSeconds(world.pick(List.of(4, 20)));
        run.slowLoadsDown();
        run.keepBeginningLoadRounds();
        if (seed % 3 == 0) {
            return withSubscribers(run, seed);
        }
        run.team = seed % 11 < 2;
        if (seed % 7 < 2) {
            run.runWithHeavyWrites();
        } else {
            run.run();
        }
        return world;
    }

    /** An epoch has room for a load's last part and for other writes, of which many are heavy. */
    static World withHeavyWritesAmongParts(long seed) {
        var world = new World(seed);
        Setup drawn = Setup.draw(world);
        var limits =
                new Limits(drawn.limits().backlogBytes(), 100, drawn.limits().fanOutEntries(), world.between(2, 12));
        var run = new RandomRun(world, drawn.with(limits), seed % 2 == 0, seed % 7 == 0, seed % 5 == 0);
        run.cluster.traffic.alsoCopy();
        run.heavyWritesInSeries = true;
        run.extraTime = ofSeconds(20);
        run.slowLoadsDown();
        if (seed % 3 == 0) {
            run.keepBeginningLoadRounds();
        }
        run.runWithHeavyWrites();
        return world;
    }

    /** These loads are too small for the coordinator to want one, but it must be right at any moment at which the ledger takes it. */
    private void keepBeginningLoadRounds() {
        world.after(world.upTo(ofMillis(500)), () -> {
            cluster.log
                    .witness()
                    .loads()
                    .largeLoad()
                    .ifPresent(load -> cluster.log.replay(new Entry(
                            cluster.log.term(), new Step.BeginLoadRound(load.from(), Calm.PATIENCE.toMillis()))));
            if (!ending) {
                keepBeginningLoadRounds();
            }
        });
    }

    private static World withLongLoads(long seed, boolean writesAreLoads, Consumer<Traffic> moreLoads) {
        var world = new World(seed);
        boolean heavy = seed % 4 == 1;
        Setup setup = withTinyLoads(world, Setup.draw(world));
        var run = new RandomRun(world, setup, seed % 2 == 0, seed % 3 == 0, writesAreLoads);
        moreLoads.accept(run.cluster.traffic);
        run.team = seed % 4 == 0;
        run.slowLoadsDown();
        if (heavy) {
            run.runWithHeavyWrites();
        } else {
            run.run();
        }
        return world;
    }

    private void slowLoadsDown() {
        Duration rowCost = ofMillis(world.between(100, 700));
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch epoch
                        && !ending
                        && epoch.writes().stream().anyMatch(portion -> portion.filedRows() > 0)
                ? rowCost
                : Duration.ZERO);
    }

    private static Setup withTinyLoads(World world, Setup drawn) {
        Limits limits = drawn.limits();
        return drawn.with(
                new Limits(limits.backlogBytes(), world.between(1, 2), limits.fanOutEntries(), world.between(2, 5)));
    }

    /** Nodes also get slow, and the storm lasts long enough for some to get their work back. */
    static World withSlowNodes(long seed) {
        var world = new World(seed);
        var run = new RandomRun(world, seed % 2 == 0, false, seed % 3 == 0);
        run.slowNodes = true;
        run.cluster.startCanaries();
        run.run();
        return world;
    }

    /** Four operators at once, whose migrations run side by side or queue. */
    static World withATeam(long seed) {
        var world = new World(seed);
        var run = new RandomRun(world, seed % 2 == 0, seed % 3 == 0, seed % 5 == 0);
        run.team = true;
        run.run();
        return world;
    }

    /** Writes also overwhelm views, which are set aside and built again among the migrations. */
    static World withHeavyWrites(long seed) {
        var world = new World(seed);
        new RandomRun(world, seed % 2 == 0, seed % 5 == 0, seed % 3 == 0).runWithHeavyWrites();
        return world;
    }

    /** Rounds end early, groups overlap, and replays fail. Every eighth seed has nodes of the last release. */
    static World withSeriesOfHeavyWrites(long seed) {
        var world = new World(seed);
        Setup drawn = Setup.draw(world);
        var run = new RandomRun(
                world, seed % 8 == 7 ? drawn.atFeatureLevel(5) : drawn, seed % 2 == 0, seed % 5 == 0, seed % 3 == 0);
        run.heavyWritesInSeries = true;
        run.extraTime = ofSeconds(10);
        run.runWithHeavyWrites();
        return world;
    }

    /** All writes, or all loads, are too much for what migrations build, so that those have to catch up. */
    static World withOutpacedMigrations(long seed) {
        var world = new World(seed);
        Setup drawn = Setup.draw(world);
        boolean loads = seed % 3 > 0;
        var run = new RandomRun(
                world, seed % 3 == 2 ? withTinyLoads(world, drawn) : drawn, seed % 2 == 0, seed % 7 == 0, loads);
        run.team = seed % 5 == 0;
        run.extraTime = ofSeconds(20);
        Outpacing.begin(
                run.cluster,
                epoch -> !run.ending
                        && epoch.writes().stream()
                                .anyMatch(writes -> (loads ? writes.filedRows() : writes.rows()) > 0));
        run.run();
        return world;
    }

    /** Most migrations test or copy a table. The seed picks among rebuilds, holds, loads, a team, heavy writes, catch-ups and subscribers. */
    static World withTableChanges(long seed) {
        var world = new World(seed);
        Setup drawn = Setup.draw(world);
        var run = new RandomRun(
                world, seed % 5 == 0 ? withTinyLoads(world, drawn) : drawn, seed % 2 == 0, seed % 3 == 0, seed % 5 < 2);
        List<Feature> ofTables = List.of(Feature.TEXT_KEYS, Feature.TEXT_COUNTERS, Feature.SMALL_REGIONS);
        // Two operators who edit the orders in different ways are rightly refused, which the audit does not foresee.
        run.features = Stream.of(Feature.OF_VIEWS, ofTables, ofTables, ofTables, ofTables)
                .flatMap(List::stream)
                .filter(feature -> feature != Feature.WEIGHTS)
                .toList();
        run.cluster.rows.alsoDrawMisfits();
        world.runUntil(
                "the feature level", Calm.PATIENCE, () -> run.cluster.shape().featureLevel() >= RefitPlanning.LEVEL);
        run.extraTime = ofSeconds(20);
        run.team = seed % 11 < 3;
        if (seed % 13 < 3) {
            return withSubscribers(run, seed);
        } else if (seed % 13 < 5) {
            Outpacing.begin(
                    run.cluster, epoch -> !run.ending && epoch.writes().stream().anyMatch(writes -> writes.rows() > 0));
        }
        if (seed % 13 > 10) {
            run.runWithHeavyWrites();
        } else {
            run.run();
        }
        return world;
    }

    /** Every view has a changelog and a subscriber. The seed picks among rebuilds, holds, large loads, heavy writes and a team. */
    static World withSubscribers(long seed) {
        var world = new World(seed);
        Setup drawn = Setup.draw(world);
        boolean loads = seed % 5 < 2;
        var run =
                new RandomRun(world, loads ? withTinyLoads(world, drawn) : drawn, seed % 2 == 0, seed % 3 == 0, loads);
        return withSubscribers(run, seed);
    }

    static World withSubscribersAndLongCopies(long seed) {
        var world = new World(seed);
        var run = new RandomRun(
                world, withTinyLoads(world, Setup.draw(world)), seed % 2 == 0, seed % 3 == 0, seed % 5 == 0);
        run.cluster.traffic.alsoCopy();
        run.slowLoadsDown();
        return withSubscribers(run, seed);
    }

    private static World withSubscribers(RandomRun run, long seed) {
        World world = run.world;
        run.first = Definition.WITH_CHANGELOGS;
        run.team = seed % 11 < 3;
        run.keepFollowing();
        if (seed % 7 < 3) {
            run.runWithHeavyWrites();
        } else {
            run.run();
        }
        Duration deadline = world.now().plus(Calm.PATIENCE);
        for (List<String> behind = run.follow(1); !behind.isEmpty(); behind = run.follow(1)) {
            world.check(world.now().compareTo(deadline) < 0, "the subscribers of %s never caught up", behind);
            world.runFor(ofSeconds(1));
        }
        return world;
    }

    private void keepFollowing() {
        world.after(world.upTo(ofSeconds(1)), () -> {
            follow(0.5);
            keepFollowing();
        });
    }

    /** Each view's subscriber reads on with this chance. Gives those of them that were behind the log. */
    private List<String> follow(double chance) {
        GraphVersion live = cluster.state().journal().live();
        var goal = new ChangePosition(
                live.number(), cluster.log.witness().committed().position());
        return live.views().keySet().stream()
                .filter(view -> world.chance(chance)
                        && !cluster.traffic.follow(
                                view,
                                cluster.member(world.pick(cluster.nodes())).client(),
                                goal))
                .toList();
    }

    private void runWithHeavyWrites() {
        var heavy = new HeavyWrites(cluster, heavyWritesInSeries);
        atEnd = heavy::end;
        run();
        heavy.awaitReturnOfAllViews();
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    /** Prints the fingerprints of some seeds, for comparing with another process's. */
    public static void main(String[] seeds) {
        for (String seed : seeds) {
            System.out.println(of(Long.parseLong(seed)).fingerprint());
        }
    }

    private void run() {
        CompletableFuture<?> loaded = cluster.operator.setUp(first, cluster.rows);
        int operators = team ? 4 : world.chance(0.2) ? 2 : 1;
        CompletableFuture<?> work = loaded.thenCompose(_ -> Futures.all(
                Stream.generate(this::keepMigrating).limit(operators).toList()));
        if (world.chance(0.8)) {
            world.await("the first load", Calm.PATIENCE, loaded);
        }
        var storm = new Storm(cluster);
        storm.begin();
        if (slowNodes) {
            storm.slowNodesDown();
            world.runFor(ofSeconds(20));
        }
        if (cluster.nodes().size() > 3 && world.chance(0.03)) {
            storm.banish(world.pick(cluster.nodes()));
            world.runFor(LONG_ABSENCE);
        }
        world.runFor(ofSeconds(world.between(3, 20)).plus(extraTime));
        ending = true;
        atEnd.run();
        Calm.settle(cluster, CompletableFuture.allOf(work, storm.end()));
    }

    private CompletableFuture<Void> keepMigrating() {
        if (ending) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.supplyAsync(this::nextDefinition, within(longestPause))
                .thenCompose(next -> cluster.operator.begin(next, options()))
                .thenCompose(begun -> begun.map(this::finish).orElse(CompletableFuture.completedFuture(null)))
                .thenCompose(_ -> keepMigrating());
    }

    private PlanOptions options() {
        return new PlanOptions(
                        world.chance(0.1), allowRebuild, true, Optional.empty(), world.pick(List.of(0, 2_000, 8_000)))
                .holding(holds && world.chance(0.8));
    }

    /** Going back may find the old state retained, and swap it in with no scan and no checkpoint. */
    private Definition nextDefinition() {
        if (world.chance(0.25)) {
            return new Definition(cluster.audits.migrations().prior().features(), first.changelogs());
        }
        Definition next = cluster.audits.migrations().live();
        do {
            next = next.toggle(world.pick(features));
        } while (world.chance(0.25));
        return next;
    }

    private CompletableFuture<MigrationReport> finish(MigrationReport begun) {
        return world.chance(0.2)
                ? CompletableFuture.supplyAsync(begun::id, within(ofSeconds(2))).thenCompose(cluster.operator::cancel)
                : cluster.operator.follow(begun).thenCompose(this::decide);
    }

    private CompletableFuture<MigrationReport> decide(MigrationReport report) {
        if (report.phase().hasEnded()) {
            return CompletableFuture.completedFuture(report);
        }
        return CompletableFuture.supplyAsync(report::id, within(ofSeconds(6)))
                .thenCompose(world.chance(0.7) ? cluster.operator::promote : cluster.operator::cancel);
    }

    private Executor within(Duration atMost) {
        return task -> world.after(world.upTo(atMost), task);
    }
}
