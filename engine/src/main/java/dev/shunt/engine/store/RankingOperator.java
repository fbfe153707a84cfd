package dev.shunt.engine.store;

import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.storage.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Maintains a ranking, by a {@link RankingDifference} for each touched partition. */
final class RankingOperator implements Operator {
    /** So few changes in one partition cost much the same whether they come together or one by one. */
    private static final int FEW_CHANGES = 64;

    private final Store.Ranking ranking;
    private final RankingLayout layout;
    private final Optional<WindowMaintenance> window;
    private final boolean readsWholePartitions;

    RankingOperator(Store.Ranking ranking) {
        this.ranking = ranking;
        this.layout = new RankingLayout(ranking);
        this.window = ranking.window().map(_ -> new WindowMaintenance(ranking));
        this.readsWholePartitions =
                window.filter(WindowMaintenance::readsWholePartitions).isPresent();
    }

    @Override
    public CompiledInput compiledInput(StoreInput input, Projection projection) {
        return new CompiledRowInput(projection, layout::writeEntryKey);
    }

    @Override
    public List<BatchInput> batchInputs(List<StoreInput> inputs) {
        return RowBatchInput.of(
                inputs,
                layout.entries,
                ranking.keyWidth(),
                ranking.order().stream().map(SortKey::value).toList());
    }

    @Override
    public void addRow(PartShape shape, SegmentCursor row, KeyMap<PartialAggregate> partials) {
        RowPartial partial = RowPartial.of(row, partials);
        partial.add(row.weight());
        if (readsWholePartitions) {
            partial.markAwaited();
        }
    }

    @Override
    public void announceRow(SegmentCursor row, KeyMap<PartialAggregate> partials) {
        if (readsWholePartitions) {
            RowPartial.of(row, partials).announce();
        }
    }

    @Override
    public PartialAggregate newPartial(byte[] key) {
        return new RowPartial(key);
    }

    @Override
    public List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces) {
        partials.sort(PartialAggregate.KEY_ORDER);
        List<Change> changes = new ArrayList<>();
        Runnable work = window.isPresent()
                ? () -> window.get().apply(state, partials, changes)
                : () -> rank(state, partials, changes);
        if (!partials.isEmpty()
                && partials.size() <= FEW_CHANGES
                && Keys.startsWith(partials.getLast().key(), partitionOf(partials.getFirst()))) {
            EpochGuard.indivisibly("a change to one of its partitions", work);
        } else {
            work.run();
        }
        return changes;
    }

    private void rank(ShardState state, List<PartialAggregate> partials, List<Change> changes) {
        int space = ranking.id().number();
        byte[][] stored = state.getAll(space, PartialAggregate.keys(partials));
        for (int first = 0, end = 0; first < stored.length; first = end) {
            byte[] partition = partitionOf(partials.get(first));
            while (end < stored.length && Keys.startsWith(partials.get(end).key(), partition)) {
                end++;
            }
            var difference = new RankingDifference(ranking, layout, state, partition, changes);
            difference.listBefore(
                    partials.get(first).key(), partials.get(end - 1).key());
            for (int index = first; index < end; index++) {
                RowPartial partial = (RowPartial) partials.get(index);
                Counts.store(state, space, partial.key(), Math.addExact(Counts.of(stored[index]), partial.count()));
            }
            difference.compare();
        }
    }

    private byte[] partitionOf(PartialAggregate partial) {
        return Keys.leading(partial.key(), ranking.keyWidth());
    }
}
