package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.value.Since;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One value that a window gives for each row. SQL's window functions are formulas over these few: {@code LAG} is the FIRST
 * of a frame of one row, and {@code COUNT} is a SUM of ones. Of an empty frame, each is NULL.
 *
 * @param parameter what the kind says that it is, and otherwise null
 */
public record WindowCall(Kind kind, Expression argument, Frame frame, Object parameter, Type type) {
    /** All but FIRST and LAST leave out the rows whose argument is NULL. */
    public enum Kind {
        /** Of BIGINTs that cannot add up beyond their range, or of NUMERICs. */
        SUM,
        MIN,
        MAX,
        /** A record of the first values. The parameter is how many at most. */
        FIRST,
        /** A record of the last value. */
        LAST,
        /** Joins arrays into one. */
        CONCATENATE,
        /**
         * Whether a row of the frame has this row's own value. It is NULL if that is, or if the frame has as many rows as the parameter. It is
         * no fold, so its frame is bounded, and only a stack computes it.
         */
        @Since(6)
        REPEATS,
        // These are the aggregates that need their group in order. Their frame is the whole partition, and only its
        // first
        // row gets the result, so that it is stored once. A MAX over the group then picks it up.

        /** As CONCATENATE. If the parameter is TRUE, it leaves out an array that equals the one before. */
        GATHER,
        /** The parameter is the fraction, as for the next. */
        PERCENTILE_CONT,
        PERCENTILE_DISC,
        MODE;

        public boolean isForFirstRow() {
            return compareTo(GATHER) >= 0;
        }
    }

    public WindowCall over(Expression other) {
        return new WindowCall(kind, other, frame, parameter, type);
    }

    public WindowCall within(Frame other) {
        return new WindowCall(kind, argument, other, parameter, type);
    }

    /** The call that sees the same rows under the reverse order, if there is one. Its frame may {@linkplain Frame#followsUnevenly follow unevenly}. */
    public Optional<WindowCall> mirrored() {
        return switch (kind) {
            case SUM, MIN, MAX -> Optional.of(within(frame.mirrored()));
            case FIRST ->
                Optional.of(new WindowCall(Kind.LAST, argument, frame.mirrored(), null, type))
                        .filter(_ -> parameter.equals(1L));
            case LAST -> Optional.of(new WindowCall(Kind.FIRST, argument, frame.mirrored(), 1L, type));
            case CONCATENATE, REPEATS, GATHER, PERCENTILE_CONT, PERCENTILE_DISC, MODE -> Optional.empty();
        };
    }

    public boolean isRunningTotal() {
        return kind == Kind.SUM && frame.start().isBounded() != frame.end().isBounded();
    }

    /** Whether its results may differ with the sequence of rows that the window's order ties. */
    public boolean dependsOnTies() {
        return switch (kind) {
            case SUM, MIN, MAX -> frame.unit() == Frame.Unit.ROWS && !frame.isWhole();
            case FIRST, LAST, CONCATENATE, REPEATS -> true;
            case GATHER -> !parameter.equals(true);
            case PERCENTILE_CONT, PERCENTILE_DISC, MODE -> false;
        };
    }

    public static List<Expression> arguments(List<WindowCall> calls) {
        return calls.stream().map(WindowCall::argument).toList();
    }

    public static List<WindowCall> rewrite(List<WindowCall> calls, UnaryOperator<Expression> change) {
        return calls.stream()
                .map(call -> call.over(change.apply(call.argument)))
                .toList();
    }
}
