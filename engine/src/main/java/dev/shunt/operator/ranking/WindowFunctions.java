package dev.shunt.operator.ranking;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.Folds;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.trace.Trace;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The calls of a window. A summary has a value for each: the fold of the rows if its frame is unbounded, and otherwise null.
 *
 * <p>A call {@linkplain WindowCall.Kind#isForFirstRow for the first row}, such as a median, has no fold. Its summary is TRUE, so that a
 * prefix tells whether the first row is still to come, and {@link DirtyPages} puts its result into the suffix.
 */
final class WindowFunctions implements Calculation {
    /** What a group gathers is stored as a key. Sorting, a checkpoint and merges each copy that several times, at once and uncounted. */
    private static final int COPIES_OF_A_KEY = 12;

    private static final long LARGE_GROUP_BYTES = 1 << 20;

    /** For each copy of a row and each call: its frame, its argument and its result. */
    private static final int BYTES_PER_RESULT = 72;

    private static final int BYTES_PER_ARGUMENT = 32;

    private final Store.Ranking store;
    private final List<WindowCall> calls;
    private final int peerParts;
    private final boolean countsOnlyRows;
    private final Surroundings nothing;

    WindowFunctions(Store.Ranking store) {
        WindowCalls window = store.window().orElseThrow();
        this.store = store;
        calls = window.calls();
        peerParts = store.keyWidth() + window.peerKeys();
        countsOnlyRows = calls.stream().allMatch(call -> call.frame().unit() == Frame.Unit.ROWS);
        nothing = new Surroundings(new Object[calls.size()], new Object[calls.size()]);
    }

    boolean readsWholePartitions() {
        return calls.stream().anyMatch(call -> call.kind().isForFirstRow());
    }

    /** The results of the calls for the first row, from all rows of a partition. It holds only one call's arguments at a time. */
    Object[] ofWholePartition(Trace rows, byte[] partition, WorkContext work) {
        var results = new Object[calls.size()];
        for (int index = 0; index < results.length; index++) {
            WindowCall call = calls.get(index);
            if (call.kind().isForFirstRow()) {
                BitSet columns = Expressions.columns(call.argument());
                results[index] = ofAll(call, rows.scan(PositionRange.within(partition), columns, work), work);
            }
        }
        return results;
    }

    private static Object ofAll(WindowCall call, BatchCursor partition, WorkContext work) {
        try (WorkContext.Reservation memory = work.newReservation(RankingPass.ONE_PARTITION)) {
            var present = new ArrayList<>();
            long bytes = 0;
            for (WeightedBatch rows = partition.next(); rows != null; rows = partition.next()) {
                bytes += BYTES_PER_ARGUMENT * ShownRows.count(rows.weights(), rows.size());
                memory.resize(bytes);
                work.countSteps(rows.size());
                for (int row = 0; row < rows.size(); row++) {
                    Object argument = argument(call, rows, row);
                    bytes += LongValues.bytesOf(argument);
                    for (long copy = 0; argument != null && copy < rows.weights()[row]; copy++) {
                        present.add(argument);
                    }
                }
            }
            memory.resize(bytes);
            Object result = present.isEmpty() ? null : Folds.ofAll(call, present);
            long gathered = call.kind() == WindowCall.Kind.GATHER ? LongValues.bytesOf(result) : 0;
            if (gathered > LARGE_GROUP_BYTES) {
                // Here a group that is too large can still stop only its own view.
                memory.resize(Math.max(bytes, COPIES_OF_A_KEY * gathered));
            }
            return result;
        }
    }

    @Override
    public Surroundings nothingAround() {
        return nothing;
    }

    @Override
    public void addColumns(RowOrder order, BitSet given, BitSet columns) {
        if (!countsOnlyRows) {
            columns.or(order.columns(peerParts));
        }
        for (WindowCall call : calls) {
            if (call.argument() instanceof Expression.Column column) {
                columns.set(column.index());
            }
        }
    }

    private static Object argument(WindowCall call, WeightedBatch rows, int row) {
        return call.argument() instanceof Expression.Column column
                ? rows.get(column.index(), row)
                : ((Expression.Constant) call.argument()).value();
    }

    @Override
    public Object[] summarize(PartitionSlice slice, long[] weights, int from, int until) {
        var summary = new Object[calls.size()];
        for (int index = 0; index < summary.length; index++) {
            WindowCall call = calls.get(index);
            if (call.kind().isForFirstRow()) {
                summary[index] = true;
            } else if (!call.frame().start().isBounded() || !call.frame().end().isBounded()) {
                for (int row = from; row < until; row++) {
                    Object own = repeated(call, Folds.ofOne(call, argument(call, slice.rows(), row)), weights[row]);
                    summary[index] = Folds.combine(call, summary[index], own);
                }
            }
        }
        return summary;
    }

    private static Object repeated(WindowCall call, Object result, long times) {
        if (times <= 1) {
            return times == 1 ? result : null;
        }
        Object half = repeated(call, result, times / 2);
        return Folds.combine(call, Folds.combineAndHold(call, half, half), times % 2 == 1 ? result : null);
    }

    @Override
    public Object[] combine(Object[] earlier, Object[] later) {
        return combine(earlier, later, _ -> true);
    }

    private Object[] combine(Object[] earlier, Object[] later, Predicate<WindowCall> wanted) {
        var both = new Object[calls.size()];
        for (int index = 0; index < both.length; index++) {
            WindowCall call = calls.get(index);
            if (wanted.test(call)) {
                both[index] =
                        call.kind().isForFirstRow() ? (Object) true : Folds.combine(call, earlier[index], later[index]);
            }
        }
        return both;
    }

    @Override
    public Object[] extendPrefix(Object[] prefix, Object[] later) {
        return combine(prefix, later, call -> !call.frame().start().isBounded());
    }

    @Override
    public Object[] extendSuffix(Object[] earlier, Object[] suffix) {
        return combine(
                earlier,
                suffix,
                call -> !call.frame().end().isBounded() && !call.kind().isForFirstRow());
    }

    @Override
    public Results evaluate(
            PartitionSlice slice,
            Surroundings before,
            Surroundings after,
            RankingPass pass,
            WorkContext.Reservation memory) {
        long places = ShownRows.count(slice.before(), slice.size()) + ShownRows.count(slice.after(), slice.size());
        memory.resize(places * calls.size() * BYTES_PER_RESULT);
        pass.work().countSteps(places);
        return pass.work().evaluate(() -> {
            int[] peerStarts = countsOnlyRows ? null : slice.order().keyStarts(peerParts, slice.rows());
            var old = new Moment(slice, slice.before(), before);
            var now = new Moment(slice, slice.after(), after);
            for (int index = 0; index < calls.size(); index++) {
                WindowCall call = calls.get(index);
                var own = new Object[slice.size()];
                for (int row = 0; row < own.length; row++) {
                    own[row] = Folds.ofOne(call, argument(call, slice.rows(), row));
                }
                old.compute(index, own, peerStarts);
                now.compute(index, own, peerStarts);
            }
            return new Computed(slice, pass, old, now);
        });
    }

    /** Each call's frames and results, by place, before the update or after it. */
    private final class Moment {
        private final PartitionSlice slice;
        private final Surroundings around;
        private final ShownRows shown;
        private final ShownRows.Frames[] frames = new ShownRows.Frames[calls.size()];
        private final Object[][] results = new Object[calls.size()][];

        Moment(PartitionSlice slice, long[] weights, Surroundings around) {
            this.slice = slice;
            this.around = around;
            shown = new ShownRows(slice, weights, store);
        }

        /** @param own for each row of the slice, the result of a frame that has only that */
        void compute(int index, Object[] own, int[] peerStarts) {
            WindowCall call = calls.get(index);
            var byPlace = new Object[shown.rows.length];
            for (int place = 0; place < byPlace.length; place++) {
                byPlace[place] = own[shown.rows[place]];
            }
            frames[index] = index > 0 && frames[index - 1].frame().equals(call.frame())
                    ? frames[index - 1]
                    : shown.frames(call.frame(), peerStarts);
            if (call.kind().isForFirstRow()) {
                results[index] = forFirstRows(index, byPlace);
                return;
            }
            Object[] folded = Folds.slide(call, byPlace, frames[index].starts(), frames[index].ends());
            Object prefix = around.prefix()[index];
            Object suffix = around.suffix()[index];
            for (int place = 0; (prefix != null || suffix != null) && place < folded.length; place++) {
                folded[place] = Folds.combineAndHold(call, Folds.combineAndHold(call, prefix, folded[place]), suffix);
            }
            results[index] = folded;
        }

        @SuppressWarnings("ReferenceEquality") // A part of a partition may have equal surroundings.
        private Object[] forFirstRows(int index, Object[] arguments) {
            var found = new Object[arguments.length];
            if (around != nothing) {
                if (found.length > 0 && around.prefix()[index] == null) {
                    found[0] = around.suffix()[index];
                }
                return found;
            }
            var present = new ArrayList<>();
            for (int partition = 1, place = 0; partition < slice.starts().length; partition++) {
                int first = place;
                for (present.clear(); place < shown.firstPlaces[slice.starts()[partition]]; place++) {
                    if (arguments[place] != null) {
                        present.add(arguments[place]);
                    }
                }
                if (!present.isEmpty()) {
                    found[first] = Folds.ofAll(calls.get(index), present);
                }
            }
            return found;
        }

        /** Reaches only move forward, so no row beyond the nearest unaffected ones is affected. */
        Results.Span around(Results.Span rows) {
            int size = shown.rows.length;
            int first = shown.firstPlaces[rows.from()];
            int end = shown.firstPlaces[rows.until()];
            int before = first - 1;
            int after = end;
            for (ShownRows.Frames each : frames) {
                while (before >= 0 && each.reachEnd(before) >= first) {
                    before--;
                }
                while (after < size && each.reachStart(after) < end) {
                    after++;
                }
            }
            return new Results.Span(
                    before + 1 < first ? shown.rows[before + 1] : rows.from(),
                    after > end ? shown.rows[after - 1] + 1 : rows.until());
        }

        boolean hasFramesOf(Results.Span rows, boolean moreBefore, boolean moreAfter) {
            int first = shown.firstPlaces[rows.from()];
            int last = shown.firstPlaces[rows.until()] - 1;
            // Even if it shows none of them, only a row on either side proves that no frame reaches them from further
            // away.
            if ((moreBefore && first == 0) || (moreAfter && last + 1 == shown.rows.length)) {
                return false;
            }
            for (ShownRows.Frames each : frames) {
                if (first <= last
                        && ((moreBefore && each.reachStart(first) < 0)
                                || (moreAfter && each.reachEnd(last) >= shown.rows.length))) {
                    return false;
                }
            }
            return true;
        }

        ArrayValue record(int row, long copy) {
            var values = new Object[results.length];
            for (int call = 0; call < values.length; call++) {
                values[call] = results[call][shown.firstPlaces[row] + (int) copy];
            }
            return new ArrayValue(Arrays.asList(values));
        }
    }

    /** Each copy of a row is an update. */
    private static final class Computed extends Results {
        private final Moment old;
        private final Moment now;

        Computed(PartitionSlice slice, RankingPass pass, Moment old, Moment now) {
            super(slice, pass);
            this.old = old;
            this.now = now;
        }

        @Override
        Span around(Span dirty) {
            boolean earlierStay = areBounded(Frame::end) && Arrays.equals(old.around.prefix(), now.around.prefix());
            boolean laterStay = areBounded(Frame::start) && Arrays.equals(old.around.suffix(), now.around.suffix());
            var rows = new Span(
                    earlierStay ? firstChange(dirty) : dirty.from(), laterStay ? endOfChanges(dirty) : dirty.until());
            Span one = old.around(rows);
            Span other = now.around(rows);
            return new Span(Math.min(one.from(), other.from()), Math.max(one.until(), other.until()));
        }

        private boolean areBounded(Function<Frame, Frame.Bound> side) {
            for (ShownRows.Frames each : now.frames) {
                if (!side.apply(each.frame()).isBounded()) {
                    return false;
                }
            }
            return true;
        }

        /** Unless a frame runs from the partition's start, a change in the middle of a page needs no other page. */
        private int endOfChanges(Span dirty) {
            for (int row = slice.size() - 1; row >= dirty.from(); row--) {
                if (slice.before()[row] != slice.after()[row]) {
                    return Math.min(row + 1, dirty.until());
                }
            }
            return dirty.until();
        }

        /** Unless a frame runs to the partition's end, an append leaves the rest of its page alone. */
        private int firstChange(Span dirty) {
            int first = Arrays.mismatch(slice.before(), 0, dirty.until(), slice.after(), 0, dirty.until());
            return Math.max(first, dirty.from());
        }

        @Override
        boolean hasFramesOf(Span rows, boolean isNew, boolean moreBefore, boolean moreAfter) {
            return (isNew ? now : old).hasFramesOf(rows, moreBefore, moreAfter);
        }

        @Override
        long updates(int row) {
            int copies = Math.max(old.shown.copies(row), now.shown.copies(row));
            return copies == 1 && stays(row, 0) ? 0 : copies;
        }

        private boolean stays(int row, int copy) {
            if (copy >= Math.min(old.shown.copies(row), now.shown.copies(row))) {
                return false;
            }
            int oldPlace = old.shown.firstPlaces[row] + copy;
            int newPlace = now.shown.firstPlaces[row] + copy;
            for (int call = 0; call < old.results.length; call++) {
                if (!Objects.equals(old.results[call][oldPlace], now.results[call][newPlace])) {
                    return false;
                }
            }
            return true;
        }

        @Override
        long count(int row, long copy, boolean isNew) {
            return copy < (isNew ? now : old).shown.copies(row) && !stays(row, (int) copy) ? 1 : 0;
        }

        @Override
        Vector values(int column, int[] rows, long[] copies, long[] weights, int count) {
            var records = new Object[count];
            for (int index = 0; index < count; index++) {
                records[index] = (weights[index] > 0 ? now : old).record(rows[index], copies[index]);
            }
            return new Vector.Coded(records, Vectors.ascending(count));
        }
    }
}
