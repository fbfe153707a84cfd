package dev.shunt.operator.join;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchFilter;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link Source.Joined}. {@link JoinChanges} finds its changes, and {@link JoinedRows} lists its rows. */
public final class JoinOperator implements SourceOperator {
    final JoinSide left;
    final JoinSide right;

    private final Source.Joined source;
    private final Map<StoreId, Store> stores;
    private final int leftWidth;
    private final int width;
    private final int[] wanted;
    private final BatchFilter condition;
    private final Optional<SpanColumns> spans;

    public JoinOperator(Source.Joined source, Function<StoreId, Store> stores) {
        this(source, LookupOperator.shapesOf(source, stores), _ -> true);
    }

    private JoinOperator(Source.Joined source, Map<StoreId, Store> stores, IntPredicate columns) {
        this.source = source;
        this.stores = stores;
        leftWidth = source.left().columns().size();
        int both = leftWidth + source.right().columns().size();
        width = source.kind().keepsRightColumns() ? both : leftWidth;
        wanted = IntStream.range(0, width).filter(columns).toArray();
        condition = BatchFilter.of(source.condition(), new VectorCompiler());
        var needed = new BitSet();
        needed.or(Expressions.columns(source.condition()));
        Arrays.stream(wanted).forEach(needed::set);
        left = sideOf(source.left(), needed.get(0, leftWidth));
        right = sideOf(source.right(), needed.get(leftWidth, both));
        spans = SpanColumns.of(source, stores.get(left.store), stores.get(right.store));
    }

    private JoinSide sideOf(Source.Side side, BitSet needed) {
        return new JoinSide(side, stores.get(side.store()), source.keyWidth(), needed);
    }

    @Override
    public SourceOperator narrowedTo(BitSet columns) {
        return new JoinOperator(source, stores, columns::get);
    }

    @Override
    public BitSet columnsOf(StoreId store) {
        return JoinSide.columnsOf(store, Stream.of(left, right));
    }

    @Override
    public StoreRows rows(Function<StoreId, StoreRows> sides) {
        return new JoinedRows(this, sides.apply(left.store), sides.apply(right.store));
    }

    @Override
    public BatchCursor changes(Function<StoreId, Transition> sides, WorkContext work) {
        return Derivation.orRescan(
                this,
                sides,
                work,
                held -> new JoinChanges(
                        this,
                        new SideChanges(left, sides.apply(left.store), held),
                        new SideChanges(right, sides.apply(right.store), held),
                        held));
    }

    boolean hasCondition() {
        return !condition.conditions().isEmpty();
    }

    /** The spans of some of a side's rows, or null unless it is a join on a range. */
    long[] spansOf(JoinSide side, WeightedBatch rows) {
        return spans.map(columns ->
                        SpanColumns.read(rows.columns()[side == left ? columns.left() : columns.right()], rows.size()))
                .orElse(null);
    }

    JoinSide otherThan(JoinSide side) {
        return side == left ? right : left;
    }

    boolean givesPairs() {
        return source.kind().keepsRightColumns();
    }

    /** Whether a row of this side can be shown without a partner's columns. */
    boolean showsAlone(JoinSide side) {
        return source.kind() == JoinKind.FULL || (side == left && source.kind() != JoinKind.INNER);
    }

    /** Whether it is the rows that have a match that are shown so, and not those that have none. */
    boolean showsMatched() {
        return source.kind() == JoinKind.SEMI;
    }

    /** Moves the pairs for which the condition holds to the front of the two arrays of indexes, and returns their number. */
    int keepMatches(
            JoinSide side,
            WeightedBatch rows,
            int[] own,
            WeightedBatch partners,
            int[] theirs,
            int count,
            WorkContext work) {
        if (!hasCondition()) {
            return count;
        }
        var portions = new Portions(work);
        int kept = 0;
        for (int from = 0; from < count; from += portions.taken()) {
            int[] ownRest = from == 0 ? own : Arrays.copyOfRange(own, from, count);
            int[] theirRest = from == 0 ? theirs : Arrays.copyOfRange(theirs, from, count);
            Batch passed = portions.take(count - from, (pairs, bounded) -> {
                Batch joined =
                        Batch.of(pairs, column -> column(column, side, rows, ownRest, partners, theirRest, pairs));
                return bounded.evaluate(() -> condition.apply(joined));
            });
            for (int index = 0; index < passed.size(); index++, kept++) {
                own[kept] = ownRest[passed.sourceRows()[index]];
                theirs[kept] = theirRest[passed.sourceRows()[index]];
            }
        }
        // Whoever takes the joined rows counts those.
        work.countSteps(count - kept);
        return kept;
    }

    /** Joins rows of one side with rows of the other, by their indexes. If {@code partners} is null, its columns are NULL. */
    WeightedBatch gather(
            JoinSide side, WeightedBatch rows, int[] own, WeightedBatch partners, int[] theirs, long[] weights) {
        int count = weights.length;
        int[] ownRows = isWhole(rows, own, count) ? null : own;
        int[] theirRows = partners == null || isWhole(partners, theirs, count) ? null : theirs;
        var columns = new Vector[width];
        for (int column : wanted) {
            columns[column] = column(column, side, rows, ownRows, partners, theirRows, count);
        }
        return new WeightedBatch(columns, weights, count);
    }

    /** As when each row has exactly one partner. Its columns then need no copying. */
    private static boolean isWhole(WeightedBatch rows, int[] indexes, int count) {
        return count == rows.size() && Arrays.equals(indexes, 0, count, Vectors.ascending(count), 0, count);
    }

    private Vector column(
            int column, JoinSide side, WeightedBatch rows, int[] own, WeightedBatch partners, int[] theirs, int count) {
        boolean isOwn = column < leftWidth == (side == left);
        if (!isOwn && partners == null) {
            return JoinSide.NULLS;
        }
        Vector values =
                (isOwn ? rows : partners).columns()[side.keyWidth + (column < leftWidth ? column : column - leftWidth)];
        int[] indexes = isOwn ? own : theirs;
        return indexes == null ? values : values.select(indexes, count);
    }

    /** The first {@code count} of these rows of a side, as the join shows them without a partner. */
    BatchCursor alone(JoinSide side, WeightedBatch rows, int[] shown, int count, WorkContext work) {
        return new BatchCursor() {
            private int given;

            @Override
            public WeightedBatch next() {
                if (given == count) {
                    return null;
                }
                int[] some = Arrays.copyOfRange(
                        shown, given, Math.min(count, given + work.sizes().batchRows()));
                given += some.length;
                var weights = new long[some.length];
                for (int index = 0; index < some.length; index++) {
                    weights[index] = rows.weights()[some[index]];
                }
                return gather(side, rows, some, null, null, weights);
            }
        };
    }
}
