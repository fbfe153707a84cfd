package dev.shunt.engine.store;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Maintains a ranking by listing the shown rows of each touched partition before and after, and comparing. */
final class RankingOperator implements Operator {
    /** A listed row is held in memory twice, and may become a change. */
    private static final int STEPS_PER_LISTED_ROW = 4;

    private final Store.Ranking ranking;
    private final RankingLayout layout;
    private final Optional<WindowMaintenance> window;

    RankingOperator(Store.Ranking ranking) {
        this.ranking = ranking;
        this.layout = new RankingLayout(ranking);
        this.window = ranking.window().map(_ -> new WindowMaintenance(ranking));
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
    public PartialAggregate newPartial(byte[] key) {
        return new RowPartial(key);
    }

    @Override
    public List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces) {
        int space = ranking.id().number();
        partials.sort(PartialAggregate.KEY_ORDER);
        if (window.isPresent()) {
            return window.get().apply(state, partials);
        }
        byte[][] stored = state.getAll(space, PartialAggregate.keys(partials));
        List<Change> changes = new ArrayList<>();
        int index = 0;
        while (index < stored.length) {
            byte[] partition = Keys.leading(partials.get(index).key(), ranking.keyWidth());
            List<Ranked> before = shown(state, partition);
            boolean hidden = liesBeyond(before, partials.get(index).key());
            while (index < stored.length && Keys.startsWith(partials.get(index).key(), partition)) {
                RowPartial partial = (RowPartial) partials.get(index);
                Counts.store(state, space, partial.key(), Math.addExact(Counts.of(stored[index]), partial.count()));
                index++;
            }
            if (!hidden) {
                compare(partition, before, shown(state, partition), changes);
            }
        }
        return changes;
    }

    /** Whether a partition shows all the rows that it may, and this entry and all after it come too late to be among them. */
    private boolean liesBeyond(List<Ranked> shown, byte[] entryKey) {
        return ranking.kind() == RankKind.ROW_NUMBER
                && !shown.isEmpty()
                && shown.size() == ranking.limit().orElse(-1)
                && Arrays.compareUnsigned(shown.getLast().entryKey, entryKey) < 0;
    }

    private List<Ranked> shown(ShardState state, byte[] partition) {
        List<Ranked> rows = new ArrayList<>();
        try (RankingScan scan = layout.scan(state, RowScan.Range.within(partition))) {
            while (scan.next()) {
                rows.add(new Ranked(scan.entryKey(), scan.rank(), scan.count()));
                if (rows.size() % EpochGuard.ROWS_BETWEEN_COUNTS == 0) {
                    EpochGuard.countRows(STEPS_PER_LISTED_ROW * EpochGuard.ROWS_BETWEEN_COUNTS);
                }
            }
        }
        return rows;
    }

    /** A row that only moves gives one change, which a reader that ignores the rank then skips. */
    private void compare(byte[] partition, List<Ranked> before, List<Ranked> after, List<Change> changes) {
        int beforeIndex = 0;
        int afterIndex = 0;
        while (beforeIndex < before.size() || afterIndex < after.size()) {
            Ranked old = beforeIndex < before.size() ? before.get(beforeIndex) : null;
            Ranked now = afterIndex < after.size() ? after.get(afterIndex) : null;
            int order = old == null ? 1 : now == null ? -1 : Arrays.compareUnsigned(old.entryKey, now.entryKey);
            long kept = order == 0 ? Math.min(old.count, now.count) : 0;
            if (order == 0 && old.rank != now.rank) {
                changes.add(new Change(partition, row(old), row(now), kept));
            }
            if (order <= 0) {
                beforeIndex++;
                if (old.count > kept) {
                    changes.add(new Change(partition, row(old), null, old.count - kept));
                }
            }
            if (order >= 0) {
                afterIndex++;
                if (now.count > kept) {
                    changes.add(new Change(partition, null, row(now), now.count - kept));
                }
            }
        }
    }

    private Object[] row(Ranked ranked) {
        return layout.row(ranked.entryKey, ranked.rank);
    }

    private record Ranked(byte[] entryKey, long rank, long count) {}
}
