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
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Applies changes to a ranking that has a window. Each call's results are revised around each changed page, within a run of
 * pages that doubles until {@link WindowSlice} has the rows that it needs. So the work follows the frames and the results that
 * change, and not the size of the partition.
 */
final class WindowMaintenance {
    private static final int BYTES_PER_ARGUMENT = 32;

    /** Each may unpack a page of its own. */
    private static final int ROWS_ADDED_AT_ONCE = 128;

    private final Store.Ranking store;
    private final List<WindowCall> calls;
    private final List<SortKey> peerOrder;
    private final List<Evaluator> peerKeys;
    private final List<Evaluator> arguments;

    /** Then no row's result depends on the rows around it, and pages can be written before any result is known. */
    private final boolean onlyForFirstRow;

    WindowMaintenance(Store.Ranking store) {
        WindowCalls window = store.window().orElseThrow();
        this.store = store;
        this.calls = window.calls();
        this.onlyForFirstRow = calls.stream().allMatch(call -> call.kind().isForFirstRow());
        this.peerOrder = store.order().subList(0, window.peerKeys());
        this.peerKeys =
                SortKey.values(peerOrder).stream().map(Evaluator::lenient).toList();
        this.arguments =
                WindowCall.arguments(calls).stream().map(Evaluator::lenient).toList();
    }

    boolean readsWholePartitions() {
        return calls.stream().anyMatch(call -> call.kind().isForFirstRow());
    }

    /**
     * The partials are in the order of their keys. How the rows change is added to {@code changes}. A result that needs the
     * whole partition waits for a backfill's last piece of it, or every piece would read all those before it again.
     */
    void apply(ShardState state, List<PartialAggregate> partials, List<Change> changes) {
        var partitions = new ArrayList<byte[]>();
        for (PartialAggregate partial : partials) {
            if (partitions.isEmpty() || !Keys.startsWith(partial.key(), partitions.getLast())) {
                partitions.add(Keys.leading(partial.key(), store.keyWidth()));
            }
        }
        byte[][] lastPages = state.getAll(
                store.id().number(),
                partitions.stream().map(WindowPartition::keyOfLastPage).toList());

        int next = 0;
        for (int index = 0; index < lastPages.length; index++) {
            var partition = new WindowPartition(store, state, partitions.get(index), lastPages[index], changes);
            boolean complete = true;
            for (int added = 1;
                    next < partials.size() && Keys.startsWith(partials.get(next).key(), partitions.get(index));
                    next++, added++) {
                if (onlyForFirstRow && added % ROWS_ADDED_AT_ONCE == 0) {
                    partition = partition.finishAndReopen();
                }
                var partial = (RowPartial) partials.get(next);
                partition.add(partial.key(), partial.count());
                complete &= !partial.isAnnounced();
            }
            List<WindowPage> changed = partition.changedPages();
            for (int call = 0; call < calls.size(); call++) {
                if (!calls.get(call).kind().isForFirstRow()) {
                    revise(partition, call, changed);
                } else if (complete) {
                    reviseFirstRow(partition, call);
                }
            }
            partition.finish();
        }
    }

    /** These need the whole partition, but only its arguments. So its pages are let go as they are read. */
    private void reviseFirstRow(WindowPartition partition, int call) {
        var present = new ArrayList<Object>();
        var firstRow = new ArrayList<Row>(1);
        var heldBytes = new AtomicLong();
        partition.sweep(page -> {
            boolean changes = false;
            long bytes = 0;
            for (Row row : page.rows) {
                Supervision.nextRow();
                Object argument =
                        arguments.get(call).evaluate(row.decode(store.order().size()));
                if (argument != null) {
                    present.add(argument);
                    bytes += BYTES_PER_ARGUMENT + LongValues.bytesOf(argument);
                }
                changes |= firstRow.isEmpty() || row.results[call] != null;
                row.results[call] = null;
                if (firstRow.isEmpty()) {
                    firstRow.add(row);
                }
            }
            heldBytes.addAndGet(bytes);
            EpochGuard.hold(bytes);
            EpochGuard.countRows(page.rows.size());
            return changes;
        });
        firstRow.forEach(row -> row.results[call] = WindowSlice.resultOfAll(calls.get(call), present));
        EpochGuard.giveBack(heldBytes.get());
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
        long heldBytes = 0;
        for (Row row : rows) {
            Supervision.nextRow();
            Object[] fed = row.values(store.order().size());
            var key = new Object[peerKeys.size()];
            Arrays.setAll(key, index -> peerKeys.get(index).evaluate(fed));
            results[keys.size()] = row.results[call];
            keys.add(key);
            values.add(arguments.get(call).evaluate(fed));
            long bytes = LongValues.bytesOf(values.getLast()) + LongValues.bytesIn(key);
            heldBytes += bytes;
            EpochGuard.hold(bytes);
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
        EpochGuard.giveBack(heldBytes);
        return need;
    }
}
