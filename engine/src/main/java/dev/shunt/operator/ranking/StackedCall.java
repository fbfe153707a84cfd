package dev.shunt.operator.ranking;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.Folds;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** One call of a {@link WindowStack}, compiled. It holds no state. */
final class StackedCall {
    final int column;
    final WindowCall function;
    final BitSet reads;

    /** The same for all calls that give the same results for the same rows. */
    final String digest;

    private final Store.Ranking store;
    private final Frame frame;
    private final int peerParts;
    private final boolean givesValue;
    private final List<Function<WeightedBatch, Vector>> within;

    /** The same for calls that have the same partitions. */
    final List<Expression> partitioning;

    private final Function<WeightedBatch, Vector> argument;

    StackedCall(Store.Ranking store, WindowStack.Call call) {
        this.store = store;
        column = call.column();
        function = call.function();
        frame = function.frame();
        reads = call.reads();
        peerParts = store.keyWidth() + call.peerKeys();
        givesValue = picks() && !function.type().equals(Type.RECORD);
        within = call.within().stream().map(StackedCall::compile).toList();
        partitioning = call.within();
        argument = compile(function.argument());
        var own = new BitSet();
        own.set(column);
        digest = UUID.nameUUIDFromBytes(Codec.encode(store.stack().orElseThrow().giving(own)))
                .toString();
    }

    private static Function<WeightedBatch, Vector> compile(Expression expression) {
        if (expression instanceof Expression.Column read) {
            return rows -> rows.columns()[read.index()];
        }
        VectorEvaluator evaluator = VectorEvaluator.of(expression);
        return rows -> {
            var sizes = new int[Math.ceilDiv(rows.size(), Vector.MOST_ROWS)];
            var pieces = new Vector[sizes.length];
            for (int piece = 0; piece < pieces.length; piece++) {
                int from = piece * Vector.MOST_ROWS;
                int until = Math.min(rows.size(), from + Vector.MOST_ROWS);
                sizes[piece] = until - from;
                pieces[piece] = evaluator.evaluate(Batch.of(
                        until - from,
                        read -> from == 0 ? rows.columns()[read] : Vectors.slice(rows.columns()[read], from, until)));
            }
            return pieces.length == 1 ? pieces[0] : Vectors.concatenate(pieces, sizes);
        };
    }

    private boolean picks() {
        return function.kind() == WindowCall.Kind.FIRST || function.kind() == WindowCall.Kind.LAST;
    }

    boolean needsPrefix() {
        return !frame.start().isBounded();
    }

    boolean needsSuffix() {
        return !frame.end().isBounded();
    }

    boolean isFolded() {
        return needsPrefix() || needsSuffix();
    }

    /** Whether a bounded end of a frame may lie before its row. */
    boolean looksBack() {
        return looksBack(frame.start(), false) || looksBack(frame.end(), true);
    }

    boolean looksAhead() {
        return looksAhead(frame.start(), false) || looksAhead(frame.end(), true);
    }

    private boolean looksBack(Frame.Bound bound, boolean isEnd) {
        return bound.side() == Frame.Side.PRECEDING || (bound.isBounded() && hasPeers() && !isEnd);
    }

    private boolean looksAhead(Frame.Bound bound, boolean isEnd) {
        return bound.side() == Frame.Side.FOLLOWING || (bound.isBounded() && hasPeers() && isEnd);
    }

    private boolean hasPeers() {
        return frame.unit() != Frame.Unit.ROWS;
    }

    void addOrderColumns(RowOrder order, BitSet columns) {
        if (hasPeers()) {
            columns.or(order.columns(peerParts));
        }
    }

    /**
     * @param rows at least one, each shown once, with the results of the calls that this one reads
     * @param starts the first row of each of the store's partitions, and then the number of rows
     */
    Inputs over(RowOrder order, WeightedBatch rows, int[] starts) {
        return over(order, rows, runs(order, rows, starts));
    }

    Inputs over(RowOrder order, WeightedBatch rows, Runs runs) {
        return new Inputs(order, rows, runs);
    }

    /** A call's own partitions among some rows: where each starts, and what tells it from the others. */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    record Runs(int[] starts, WeightedBatch keys, ShownRows shown) {}

    Runs runs(RowOrder order, WeightedBatch rows, int[] starts) {
        var keys = new WeightedBatch(
                within.stream().map(key -> key.apply(rows)).toArray(Vector[]::new), null, rows.size());
        int[] runs = within.isEmpty()
                ? starts
                : union(starts, RowOrder.byKey(within.size()).keyStarts(within.size(), keys));
        return new Runs(runs, keys, shown(order, rows, runs));
    }

    /** @param runs where each of the call's own partitions starts */
    ShownRows.Frames frames(RowOrder order, WeightedBatch rows, int[] runs) {
        return frames(order, rows, runs, shown(order, rows, runs));
    }

    private ShownRows.Frames frames(RowOrder order, WeightedBatch rows, int[] runs, ShownRows shown) {
        return shown.frames(frame, hasPeers() ? union(runs, order.keyStarts(peerParts, rows)) : null);
    }

    private ShownRows shown(RowOrder order, WeightedBatch rows, int[] runs) {
        return ShownRows.eachOnce(new PartitionSlice(order, rows, null, null, runs), store);
    }

    /** Both ascend, and end alike. */
    private static int[] union(int[] one, int[] other) {
        var both = new int[one.length + other.length];
        int count = 0;
        for (int left = 0, right = 0; left < one.length && right < other.length; ) {
            int least = Math.min(one[left], other[right]);
            both[count] = least;
            count += count == 0 || both[count - 1] != least ? 1 : 0;
            left += one[left] == least ? 1 : 0;
            right += other[right] == least ? 1 : 0;
        }
        return Arrays.copyOf(both, count);
    }

    /** Whether the frame of a row may have other rows than it seems to, if there are more before {@code from}. */
    boolean isCutAtStart(ShownRows.Frames frames, int row, int from) {
        return (looksBack(frame.start(), false) && frames.starts()[row] <= from)
                || (looksBack(frame.end(), true) && frames.ends()[row] <= from);
    }

    boolean isCutAtEnd(ShownRows.Frames frames, int row, int until) {
        return (looksAhead(frame.start(), false) && frames.starts()[row] >= until)
                || (looksAhead(frame.end(), true) && frames.ends()[row] >= until);
    }

    /** The call over some rows. */
    final class Inputs {
        private final RowOrder order;
        private final WeightedBatch rows;
        private final WeightedBatch keys;
        private final int[] runs;
        private final ShownRows shown;
        private final Vector arguments;

        private Inputs(RowOrder order, WeightedBatch rows, Runs own) {
            this.order = order;
            this.rows = rows;
            keys = own.keys;
            runs = own.starts;
            shown = own.shown;
            arguments = argument.apply(rows);
        }

        ShownRows.Frames frames() {
            return StackedCall.this.frames(order, rows, runs, shown);
        }

        private String keyOf(int row) {
            var key = new ByteWriter();
            RowOrder.byKey(within.size()).write(keys, row, key);
            return HexFormat.of().formatHex(key.toByteArray());
        }

        private int runOf(int row) {
            return Positions.first(0, runs.length, run -> runs[run] > row) - 1;
        }

        Carry.Summary summarize(int from, int until) {
            int headEnd = Math.min(until, runs[runOf(from) + 1]);
            int tailStart = Math.max(from, runs[runOf(until - 1)]);
            return new Carry.Summary(
                    needsSuffix() ? fold(from, headEnd) : null,
                    needsPrefix() ? fold(tailStart, until) : null,
                    headEnd == until);
        }

        private Carry fold(int from, int until) {
            boolean picksOne = function.kind() == WindowCall.Kind.LAST
                    || (picks() && function.parameter().equals(1L));
            if (picksOne) {
                return new Carry(
                        keyOf(from),
                        Folds.ofOne(
                                function, arguments.get(function.kind() == WindowCall.Kind.LAST ? until - 1 : from)));
            }
            Object fold = null;
            for (int row = from; row < until; row++) {
                fold = Folds.combine(function, fold, Folds.ofOne(function, arguments.get(row)));
            }
            return new Carry(keyOf(from), fold);
        }

        /** For whole partitions. */
        Vector results() {
            return results(frames(), null, 0, null, rows.size());
        }

        /** {@code prefix} comes just before the row {@code from}, and {@code suffix} starts at {@code until}. Either may be null. */
        Vector results(ShownRows.Frames frames, Carry prefix, int from, Carry suffix, int until) {
            Object earlier = prefix != null && prefix.key().equals(keyOf(from)) ? prefix.fold() : null;
            Object later = suffix != null && suffix.key().equals(keyOf(until - 1)) ? suffix.fold() : null;
            int size = rows.size();
            Vector plain = FrameKernels.of(function, arguments, frames, size);
            if (plain != null && earlier != null) {
                plain = FrameKernels.carried(
                        function, plain, earlier, true, new Results.Span(from, runs[runOf(from) + 1]), size);
            }
            if (plain != null && later != null) {
                plain = earlier != null
                        ? null
                        : FrameKernels.carried(
                                function, plain, later, false, new Results.Span(runs[runOf(until - 1)], until), size);
            }
            if (plain != null) {
                return plain;
            }
            var own = new Object[size];
            Arrays.setAll(own, row -> Folds.ofOne(function, arguments.get(row)));
            Object[] folded = Folds.slide(function, own, frames.starts(), frames.ends());
            for (int row = from, end = earlier == null ? from : runs[runOf(from) + 1]; row < end; row++) {
                folded[row] = Folds.combineAndHold(function, earlier, folded[row]);
            }
            for (int row = later == null ? until : runs[runOf(until - 1)]; row < until; row++) {
                folded[row] = Folds.combineAndHold(function, folded[row], later);
            }
            for (int row = 0; givesValue && row < size; row++) {
                folded[row] = folded[row] instanceof ArrayValue record ? record.get(1) : null;
            }
            return Vectors.of(folded, size);
        }
    }
}
