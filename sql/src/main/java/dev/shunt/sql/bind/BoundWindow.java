package dev.shunt.sql.bind;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** The OVER clause of one call, and the values that can be had over it. */
record BoundWindow(SelectScope scope, int offset, List<Expression> partition, List<SortKey> order, Frame frame) {
    Expression call(WindowCall call) {
        return scope.defer(new Deferred.Framed(partition, order, call), offset);
    }

    Expression rank(RankKind kind) {
        return scope.defer(new Deferred.Rank(kind, partition, order), offset);
    }

    /** How many rows the partition has. */
    Expression size() {
        return with(Frame.WHOLE).aggregator(Expression.TRUE).count(Expression.ONE);
    }

    Aggregator aggregator(Expression filter) {
        return frame.isWhole()
                ? new GroupAggregator(scope, offset, Optional.of(partition), order, false, filter)
                : new FrameAggregator(this, filter);
    }

    BoundWindow with(Frame other) {
        return new BoundWindow(scope, offset, partition, order, other);
    }

    /** A record of the first values of the frame, or NULL if it is empty. A frame that is whole can end once it has them. */
    Expression first(Expression value, long count) {
        Frame enough = frame.isWhole() ? Frame.rows(Frame.Bound.UNBOUNDED, Frame.Bound.at(count - 1)) : frame;
        return call(new WindowCall(WindowCall.Kind.FIRST, value, enough, count, Type.RECORD));
    }

    Expression last(Expression value) {
        Frame enough = frame.isWhole() ? Frame.rows(Frame.Bound.CURRENT, Frame.Bound.UNBOUNDED) : frame;
        return call(new WindowCall(WindowCall.Kind.LAST, value, enough, null, Type.RECORD));
    }
}
