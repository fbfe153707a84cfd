package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Source;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.Spans;
import dev.shunt.operator.join.SpanColumns;
import dev.shunt.value.Type;
import java.util.List;

/** The pairs that a join on a range tries: of those with equal keys, only the ones whose {@link Spans} meet. */
final class RangeSample {
    /** So many drawn pairs that match stand for all that do. */
    private static final int TELLING_PAIRS = 20;

    /** Of each side. Every one of them is compared with every one of the other. */
    private static final int MOST_ROWS = 1_000;

    private final Source.Joined join;
    private final Sample tried;

    /**
     * A narrow range matches none of the drawn pairs, and a sample lacks a window's results, from which a range may be made. Then any pairs stand
     * for those that match, and each row of the larger side is taken to have one at least.
     *
     * @param pairs those with equal keys
     */
    RangeSample(Source.Joined join, SpanColumns spans, Sample left, Sample right, Sample pairs) {
        int leftColumn = spans.left() - join.keyWidth();
        int rightColumn = spans.right() - join.keyWidth();
        if (pairs.where(join.condition()).rows().size() >= TELLING_PAIRS) {
            this.join = join;
            tried = pairs.where(new Expression.Call(
                    Function.SPANS_MEET,
                    List.of(
                            new Expression.Column(leftColumn, Type.BIGINT),
                            new Expression.Column(join.left().columns().size() + rightColumn, Type.BIGINT)),
                    Type.BOOLEAN));
        } else {
            this.join = new Source.Joined(join.kind(), join.keyWidth(), join.left(), join.right(), Expression.TRUE);
            double share =
                    shareThatMeets(left.thinnedTo(MOST_ROWS), leftColumn, right.thinnedTo(MOST_ROWS), rightColumn);
            tried = pairs.resized(
                    Math.min(pairs.size(), Math.max(share * pairs.size(), Math.max(left.size(), right.size()))));
        }
    }

    /** With the condition that the {@link #tried} pairs are to be tested by. */
    Source.Joined join() {
        return join;
    }

    Sample tried() {
        return tried;
    }

    /** Whatever their keys. Rows that were drawn together are neighbours, which in a self-join meet far more often than others do. */
    private static double shareThatMeets(Sample left, int leftColumn, Sample right, int rightColumn) {
        double all = 0;
        double meeting = 0;
        for (Sample.Row one : left.rows()) {
            for (Sample.Row other : right.rows()) {
                double weight = one.run() == other.run() ? 0 : one.weight() * other.weight();
                all += weight;
                if (one.values()[leftColumn] instanceof Long first
                        && other.values()[rightColumn] instanceof Long second
                        && Spans.meet(first, second)) {
                    meeting += weight;
                }
            }
        }
        return all == 0 ? 0 : meeting / all;
    }
}
