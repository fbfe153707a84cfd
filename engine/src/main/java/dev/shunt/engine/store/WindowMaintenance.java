package dev.shunt.engine.store;

import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.WindowSlice;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.WindowPage.Row;
import dev.shunt.expression.Evaluator;
import dev.shunt.storage.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies changes to a ranking that has a window. Each call's results are revised around each changed page, within a run of
 * pages that doubles until {@link WindowSlice} has the rows that it needs. So the work follows the frames and the results that
 * change, and not the size of the partition.
 */
final class WindowMaintenance {
    private final Store.Ranking store;
    private final List<WindowCall> calls;
    private final List<SortKey> peerOrder;
    private final List<Evaluator> peerKeys;
    private final List<Evaluator> arguments;

    WindowMaintenance(Store.Ranking store) {
        WindowCalls window = store.window().orElseThrow();
        this.store = store;
        this.calls = window.calls();
        this.peerOrder = store.order().subList(0, window.peerKeys());
        this.peerKeys =
                SortKey.values(peerOrder).stream().map(Evaluator::lenient).toList();
        this.arguments =
                WindowCall.arguments(calls).stream().map(Evaluator::lenient).toList();
    }

    /** The partials are in the order of their keys. */
    List<Change> apply(ShardState state, List<PartialAggregate> partials) {
        var partitions = new ArrayList<byte[]>();
        for (PartialAggregate partial : partials) {
            if (partitions.isEmpty() || !Keys.startsWith(partial.key(), partitions.getLast())) {
                partitions.add(Keys.leading(partial.key(), store.keyWidth()));
            }
        }
        byte[][] lastPages = state.getAll(
                store.id().number(),
                partitions.stream().map(WindowPartition::keyOfLastPage).toList());
        var changes = new ArrayList<Change>();
        int next = 0;
        for (int index = 0; index < lastPages.length; index++) {
            var partition = new WindowPartition(store, state, partitions.get(index), lastPages[index], changes);
            for (; next < partials.size() && Keys.startsWith(partials.get(next).key(), partitions.get(index)); next++) {
                partition.add(partials.get(next).key(), ((RowPartial) partials.get(next)).count());
            }
            List<WindowPage> changed = partition.changedPages();
            for (int call = 0; call < calls.size(); call++) {
                revise(partition, call, changed);
            }
            partition.finish();
        }
        return changes;
    }

    private void revise(WindowPartition partition, int call, List<WindowPage> changed) {
        Set<WindowPage> waiting = new HashSet<>(changed);
        for (WindowPage page : WindowSlice.runsBackward(calls.get(call)) ? changed.reversed() : changed) {
            if (!waiting.contains(page)) {
                continue;
            }
            Deque<WindowPage> run = new ArrayDeque<>(List.of(page));
            for (WindowSlice.Need need; !(need = revise(run, call, waiting)).isMet(); ) {
                for (int more = run.size(); more > 0; more--) {
                    if (need.before() && !run.getFirst().isFirst()) {
                        run.addFirst(partition.before(run.getFirst()));
                    }
                    if (need.after() && !run.getLast().isLast()) {
                        run.addLast(partition.after(run.getLast()));
                    }
                }
            }
            run.forEach(waiting::remove);
        }
    }

    /** Revises for all the changes in the run that are still waiting, or for none. */
    private WindowSlice.Need revise(Deque<WindowPage> run, int call, Set<WindowPage> waiting) {
        var rows = new ArrayList<Row>();
        int first = Integer.MAX_VALUE;
        int last = -1;
        for (WindowPage page : run) {
            if (waiting.contains(page)) {
                first = Math.min(first, rows.size() + page.firstChange);
                last = rows.size() + Math.min(page.lastChange, page.rows.size());
            }
            rows.addAll(page.rows);
        }
        EpochGuard.countRows(rows.size());
        var keys = new ArrayList<Object[]>(rows.size());
        var values = new ArrayList<>(rows.size());
        var results = new Object[rows.size()];
        for (Row row : rows) {
            Object[] fed = row.values(store.order().size());
            var key = new Object[peerKeys.size()];
            Arrays.setAll(key, index -> peerKeys.get(index).evaluate(fed));
            results[keys.size()] = row.results[call];
            keys.add(key);
            values.add(arguments.get(call).evaluate(fed));
        }
        WindowSlice.Need need = new WindowSlice(calls.get(call), peerOrder, keys, values)
                .revise(
                        results,
                        first,
                        last,
                        !run.getFirst().isFirst(),
                        !run.getLast().isLast());
        for (int row = 0; need.isMet() && row < results.length; row++) {
            rows.get(row).results[call] = results[row];
        }
        return need;
    }
}
