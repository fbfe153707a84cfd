package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.BatchCursors;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.join.LookupOperator;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** What one pass gives on one shard, for any range of its source's keys. Any threads may read it. */
sealed interface PassRows permits PassRows.Whole, PassRows.Rescanned, PassRows.Touched, TouchedLookups {
    /** Changes to lookups that fill less than this share of a buffer stay one piece. */
    int FEW_CHANGES_SHARE = 4;

    /** A row that is looked up twice and sorted costs about as much as scanning so many twice. */
    int SCANNED_FOR_ONE_LOOKED_UP = 2;

    /** Ranges of about so many stored rows. */
    List<PositionRange> split(PositionRange range, long rows, WorkContext work);

    BatchCursor read(PositionRange piece, WorkContext work);

    /**
     * @param resumes whether an earlier generation has done some of the keys
     * @param shared for what all pieces use
     */
    static PassRows open(
            ScanPlan plan, int shard, ShardSnapshot snapshot, boolean resumes, long bufferBytes, WorkContext shared) {
        ScannedSource scanned = plan.source;
        if (scanned.source instanceof Source.Unit && (shard != 0 || !plan.isWhole())) {
            return new Whole(StoreRows.NONE, scanned.columns);
        }
        if (plan.isWhole()) {
            return new Whole(scanned.rows(snapshot.now(), shared), scanned.columns);
        }
        var stores = new LinkedHashMap<StoreId, StoreDifference>();
        scanned.stores.forEach((id, node) -> stores.put(
                id,
                new StoreDifference(
                        node.store(),
                        node.operator(),
                        snapshot.before().get(id),
                        snapshot.now().get(id),
                        Optional.of(scanned.columnsOf(id))
                                .filter(_ -> !(scanned.source instanceof Source.FedValues)))));
        long unshared = stores.values().stream()
                .mapToLong(StoreDifference::unsharedRows)
                .sum();
        if (unshared == 0) {
            return new Whole(StoreRows.NONE, scanned.columns);
        }
        if (scanned.source instanceof Source.FedValues(StoreId id, int _)) {
            // They are the plain sum of their runs, so those that both snapshots have cancel.
            return new Rescanned(
                    scanned.rows(Map.of(id, stores.get(id).onlyAfter), shared),
                    scanned.rows(Map.of(id, stores.get(id).onlyBefore), shared),
                    scanned.columns,
                    Integer.MAX_VALUE);
        }
        int keyWidth = switch (scanned.source) {
            case Source.Joined join -> join.keyWidth();
            case Source.LookedUp lookups -> keyWidthOf(lookups.rows().store(), scanned);
            case Source.Stored(StoreId id) -> keyWidthOf(id, scanned);
            case Source.Unit _, Source.FedValues _ -> 0;
        };
        long stored = stores.keySet().stream()
                .flatMap(id -> snapshot.now().get(id).values().stream())
                .mapToLong(Trace::storedRows)
                .sum();
        boolean looksUp = scanned.operator instanceof LookupOperator;
        boolean inOnePiece = scanned.operator instanceof LookupOperator lookups && !lookups.canCutChanges();
        // Each fact that is touched costs a probe of every side.
        int sides = scanned.source instanceof Source.LookedUp lookups
                ? lookups.sides().size()
                : 1;
        if (unshared * Math.max(sides, SCANNED_FOR_ONE_LOOKED_UP) > stored || (inOnePiece && resumes)) {
            return new Rescanned(
                    scanned.rows(snapshot.now(), shared),
                    scanned.rows(snapshot.before(), shared),
                    scanned.columns,
                    keyWidth);
        }
        boolean isCut = !looksUp
                || (!inOnePiece
                        && (resumes
                                || unshared * FEW_CHANGES_SHARE > shared.sizes().bufferRows()));
        var touched = new Touched(
                scanned,
                stores,
                isCut ? scanned.rows(snapshot.now(), shared) : StoreRows.NONE,
                keyWidth,
                snapshot.temporaryRuns(),
                bufferBytes);
        return looksUp && isCut ? new TouchedLookups(touched, shared) : touched;
    }

    private static int keyWidthOf(StoreId store, ScannedSource scanned) {
        return scanned.stores.get(store).store().keyColumns().size();
    }

    /** All of a source's rows. */
    record Whole(StoreRows rows, BitSet columns) implements PassRows {
        @Override
        public List<PositionRange> split(PositionRange range, long size, WorkContext work) {
            return rows.split(range, Integer.MAX_VALUE, size, work);
        }

        @Override
        public BatchCursor read(PositionRange piece, WorkContext work) {
            return rows.read(List.of(piece), columns, work);
        }
    }

    /** A difference in much of a source: all the new rows, and all the old ones negated. The others cancel in the shuffle's buffer. */
    record Rescanned(StoreRows after, StoreRows before, BitSet columns, int keyWidth) implements PassRows {
        @Override
        public List<PositionRange> split(PositionRange range, long size, WorkContext work) {
            return after.split(range, keyWidth, Math.ceilDiv(size, 2), work);
        }

        @Override
        public BatchCursor read(PositionRange piece, WorkContext work) {
            return BatchCursors.minus(
                    after.read(List.of(piece), columns, work), before.read(List.of(piece), columns, work));
        }
    }

    /** A difference in little of a source: it is derived from the changes of its stores, as an epoch would. */
    record Touched(
            ScannedSource scanned,
            Map<StoreId, StoreDifference> stores,
            StoreRows cutLike,
            int keyWidth,
            RunStore runs,
            long bufferBytes)
            implements PassRows {
        @Override
        public List<PositionRange> split(PositionRange range, long size, WorkContext work) {
            return cutLike.split(range, keyWidth, 4 * size, work);
        }

        @Override
        public BatchCursor read(PositionRange piece, WorkContext work) {
            var scratch = new Scratch(runs, bufferBytes, work);
            if (scanned.source instanceof Source.Stored(StoreId id)) {
                // Only a join needs its changes in order. Those that come to nothing cancel in the shuffle's buffer.
                return stores.get(id).changes(piece, scanned.columns, scratch);
            }
            return withTransitions(piece, scratch, found -> scanned.operator.changes(found, work));
        }

        /** Finds each store's changes within a range, and then gives what is made of them. */
        BatchCursor withTransitions(
                PositionRange piece,
                Scratch scratch,
                Function<Function<StoreId, SourceOperator.Transition>, BatchCursor> derivation) {
            var transitions = new HashMap<StoreId, SourceOperator.Transition>();
            var steps = new ArrayList<Supplier<BatchCursor>>();
            stores.forEach((id, store) -> {
                if (scanned.isReferrers(id)) {
                    transitions.put(id, store.withoutChanges());
                } else {
                    steps.add(() ->
                            store.find(piece, scanned.columnsOf(id), scratch, found -> transitions.put(id, found)));
                }
            });
            steps.add(() -> derivation.apply(transitions::get));
            return BatchCursors.inTurn(steps);
        }
    }
}
