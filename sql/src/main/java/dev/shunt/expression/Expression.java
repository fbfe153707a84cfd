package dev.shunt.expression;

import dev.shunt.value.Type;
import java.util.List;

/** A typed, deterministic scalar expression over one row. All implicit casts have been made explicit. */
public sealed interface Expression {
    Constant TRUE = new Constant(true, Type.BOOLEAN);
    Constant FALSE = new Constant(false, Type.BOOLEAN);
    Constant ONE = new Constant(1L, Type.BIGINT);

    Type type();

    record Column(int index, Type type) implements Expression {}

    /** A literal of type UNKNOWN holds its text, or null. */
    record Constant(Object value, Type type) implements Expression {}

    /** {@code $1} has index 0. It is replaced by a constant before evaluation. */
    record Parameter(int index, Type type) implements Expression {}

    record Call(Function function, List<Expression> arguments, Type type) implements Expression {
        public Call {
            UsedFunctions.note(function);
        }

        public Expression argument(int position) {
            return arguments.get(position);
        }
    }
}
