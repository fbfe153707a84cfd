package dev.shunt.simulation;

import dev.shunt.simulation.world.World;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomFaultsTest {
    private static final long FIRST = Long.getLong("simulation.first", 1);
    private static final long SEEDS = Long.getLong("simulation.seeds", 300);
    private static final int THREADS = Integer.getInteger("simulation.threads", 4);

    @Test
    void everyPromiseHoldsThroughAStormAndTheClusterMendsItselfAfterIt() {
        storm(SEEDS, RandomRun::of);
    }

    @Test
    void aHeldVersionIsRightAndStaysHeldThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 5), seed -> RandomRun.of(seed, true));
    }

    @Test
    void loadsAppearWholeAndOnceThroughAStormAndLeaveNoFiles() {
        storm(Math.ceilDiv(SEEDS, 3), RandomRun::withLoads);
    }

    @Test
    void largeLoadsAppearWholeWhileOtherWritesGoOnThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withLargeLoads);
    }

    @Test
    void readsDuringALongLoadHaveEveryWriteButItThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withLongLoads);
    }

    @Test
    void migrationsOfOtherTablesEndDuringALongLoadThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 20), RandomRun::withLongLoadsOfOneTable);
    }

    @Test
    void writesOfTheKeysOfALongCopyWinThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 20), RandomRun::withLongCopies);
    }

    @Test
    void storesThatFallBehindALoadCatchUpWithItThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 10), RandomRun::withLoadRounds);
    }

    @Test
    void loadsAppearWholeThoughHeavyWritesShareTheirEpochsThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 20), RandomRun::withHeavyWritesAmongParts);
    }

    @Test
    void everyPromiseHoldsWhileNodesAreAlsoSlow() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withSlowNodes);
    }

    @Test
    void everyPromiseHoldsForEachMigrationOfATeam() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withATeam);
    }

    @Test
    void viewsThatAreSetAsideAreRightAtTheirPointAndReturnThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withHeavyWrites);
    }

    @Test
    void soAreThoseThatMeetASeriesOfHeavyWrites() {
        storm(Math.ceilDiv(SEEDS, 10), RandomRun::withSeriesOfHeavyWrites);
    }

    @Test
    void everyPromiseHoldsWhileHeavyWritesOutpaceMigrations() {
        storm(Math.ceilDiv(SEEDS, 30), RandomRun::withOutpacedMigrations);
    }

    @Test
    void subscribersGetEveryWriteButALongLoadThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 20), RandomRun::withSubscribersAndLongCopies);
    }

    @Test
    void aSubscribersCopyEqualsItsViewAtEveryPositionThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 5), RandomRun::withSubscribers);
    }

    @Test
    void tablesLoseNoWriteAndTakeNoneThatDoesNotFitThroughAStorm() {
        storm(Math.ceilDiv(SEEDS, 4), RandomRun::withTableChanges);
    }

    private static void storm(long count, LongFunction<World> run) {
        var failures = new ConcurrentSkipListMap<Long, Throwable>();
        var seedsThatReached = new ConcurrentSkipListMap<String, Long>();
        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
            LongStream.range(FIRST, FIRST + count)
                    .forEach(seed -> pool.execute(() -> {
                        try {
                            run.apply(seed)
                                    .counts()
                                    .keySet()
                                    .forEach(what -> seedsThatReached.merge(what, 1L, Long::sum));
                        } catch (RuntimeException | Error failure) {
                            System.err.println("Seed " + seed + " failed: " + failure);
                            failures.put(seed, failure);
                        }
                    }));
        }
        if (System.getProperty("simulation.seeds") != null) {
            seedsThatReached.forEach((what, seeds) -> System.out.printf("%7d %s%n", seeds, what));
        }
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "%d of %d seeds failed. Replay the first with -Dsimulation.first=%d -Dsimulation.seeds=1 -Dsimulation.trace=true"
                            .formatted(failures.size(), count, failures.firstKey()),
                    failures.firstEntry().getValue());
        }
    }
}
