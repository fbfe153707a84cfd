package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Learns what the rows of loads cost. One table's rows say nothing of another's, so a load is taken whole only if loads of
 * the same tables have been quick. Any other is large, and its parts are sized by how long its own last part took.
 */
public final class LoadPace {
    /** Other writes may wait this long behind loads that are taken whole. */
    private static final Duration LONGEST_WHOLE = Duration.ofSeconds(3);

    private static final int MOST_REMEMBERED = 1_000;

    /** {@code wholeRows} is 0 for a large load. */
    private record Expected(Set<StoreId> tables, long wholeRows) {}

    private final Limits limits;
    /** In the order of their commits. */
    private final SequencedMap<Long, Expected> expected = new LinkedHashMap<>();

    private final Map<Set<StoreId>, Double> rowsPerSecond = new HashMap<>();
    private PartSize part;
    private boolean inBulk;

    LoadPace(Limits limits) {
        this.limits = limits;
        part = new PartSize(limits);
    }

    /** Beside other writers, loads have only the room that one shard could work off in time. */
    public void allowBulk(boolean allowed) {
        inBulk = allowed;
    }

    /** A load with so many rows such as this one's is large. */
    public long mostRowsWhole(LoadManifest load) {
        return Math.min(roomFor(tablesOf(load)), limits.largeLoadRows());
    }

    /** The same where it could not be applied in parts without waiting long, and so gets the benefit of the doubt. */
    public long mostRowsWholeBesideAnother(LoadManifest load) {
        return speedOf(load).isPresent() ? mostRowsWhole(load) : limits.shareOfALargeLoad(3);
    }

    /** Whether it may be taken whole while so many rows of the last such loads are unpublished. Each counts by its own cost. */
    public boolean fitsBehind(long rowsAhead, LoadManifest load) {
        double taken = 0;
        long rest = rowsAhead;
        for (Iterator<Expected> earlier = expected.reversed().values().iterator(); rest > 0 && earlier.hasNext(); ) {
            Expected next = earlier.next();
            long rows = Math.min(rest, next.wholeRows);
            taken += (double) rows / roomFor(next.tables);
            rest -= rows;
        }
        return taken + (double) (rest + load.rows()) / roomFor(tablesOf(load)) <= 1;
    }

    /** Empty unless loads of the same tables have been timed. */
    public Optional<Duration> timeFor(LoadManifest load) {
        return speedOf(load).map(speed -> Duration.ofMillis((long) (1000.0 * load.rows() / speed)));
    }

    /** The load is about to be committed. */
    public void expect(LoadManifest load, boolean large) {
        expected.putLast(load.load(), new Expected(tablesOf(load), large ? 0 : load.rows()));
        if (expected.size() > MOST_REMEMBERED) {
            expected.pollFirstEntry();
        }
    }

    /** If so many rows of loads waited for the usual time of an epoch, the next loads would soon find no room. */
    long rowsWorthAnEpoch() {
        return Math.ceilDiv(mostRows(), 4);
    }

    long partRows() {
        return Math.min(part.rows(), Math.ceilDiv(mostRows(), 6));
    }

    boolean arePartsQuick() {
        return part.isQuick();
    }

    boolean doPartsCostTheSameAtAnySize() {
        return part.hardlyMatters();
    }

    void largeLoadBegins() {
        part = new PartSize(limits);
    }

    /** What was learnt of one dataflow says little about the next. */
    void forget() {
        rowsPerSecond.clear();
        largeLoadBegins();
    }

    /** {@code cost} is the part of the epoch's that is put down to its loads. If it has left stores behind, it says nothing of the next load. */
    void observe(EpochCost cost, Stretch writes, boolean leftStoresBehind) {
        // A short epoch is mostly fixed cost, so it can show only that rows are cheaper than was thought.
        boolean brief = cost.seconds() < PartSize.TARGET_SECONDS;
        if (!leftStoresBehind) {
            rowsByTables(writes)
                    .forEach((tables, rows) -> rowsPerSecond.merge(
                            tables, rows / cost.seconds(), (known, now) -> brief ? Math.max(known, now) : now));
        }
        if (writes.largeLoadRows() > 0) {
            part.observe(writes.largeLoadRows(), cost);
        }
    }

    private Map<Set<StoreId>, Long> rowsByTables(Stretch writes) {
        var rows = new HashMap<Set<StoreId>, Long>();
        for (Portion portion : writes.portions()) {
            for (LoadFile file : portion.files()) {
                Expected load = expected.get(file.name().load());
                if (load != null) {
                    rows.merge(load.tables, portion.rowsIn(file), Long::sum);
                }
            }
        }
        return rows;
    }

    private Optional<Double> speedOf(LoadManifest load) {
        return Optional.ofNullable(rowsPerSecond.get(tablesOf(load)));
    }

    /** How many rows of these tables may be in the backlog at once. */
    private long roomFor(Set<StoreId> tables) {
        // The least is about what a transaction can hold without being a load at all.
        return Math.clamp(
                (long) (rowsPerSecond.getOrDefault(tables, 0.0) * seconds(LONGEST_WHOLE)),
                limits.shareOfALargeLoad(12),
                mostRows());
    }

    private long mostRows() {
        return inBulk ? limits.loadedRows() : limits.largeLoadRows();
    }

    private static Set<StoreId> tablesOf(LoadManifest load) {
        return Set.copyOf(load.keys().tables());
    }

    private static double seconds(Duration time) {
        return Math.max(1, time.toNanos()) / 1e9;
    }
}
