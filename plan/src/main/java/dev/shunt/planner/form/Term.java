package dev.shunt.planner.form;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import java.util.OptionalInt;

/**
 * A value for each of some {@link Rows}. Terms are built by {@link Terms} and {@link Instance#leaf}, and are equal when
 * their identities are.
 */
public sealed interface Term extends Identity.Bearer {
    Type type();

    /** How many nodes it has when written out. */
    default int size() {
        return 1;
    }

    /** An attribute of an instance. {@code scale} is its number of decimals, if every value has the same. */
    record Leaf(Instance instance, Attribute attribute, Type type, boolean neverNull, OptionalInt scale, Identity id)
            implements Term {

        /** 2 for a table's whole key, 1 for that of other rows, and 0 for any other column. The lower refers to the higher. */
        int keyRank() {
            boolean whole = instance.atom()
                    .key()
                    .filter(key -> key.size() == 1 && key.getFirst().id().equals(attribute.id()))
                    .isPresent();
            return !whole ? 0 : instance.atom() instanceof Atom.Table ? 2 : 1;
        }

        /** Whether it is a window's result or a rank, perhaps passed on by other windows. */
        public boolean isComputedByARanking() {
            return attribute instanceof Attribute.WindowResult
                    || attribute instanceof Attribute.Rank
                    || (instance.atom() instanceof Atom.Ranked
                            && attribute instanceof Attribute.Passed passed
                            && passed.term() instanceof Leaf inner
                            && inner.isComputedByARanking());
        }

        Leaf movedTo(Instance other) {
            return new Leaf(other, attribute, type, neverNull, scale, other.id().and(attribute.id()));
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Leaf leaf && id.equals(leaf.id);
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }

    record Literal(Expression.Constant constant, Identity id) implements Term {
        @Override
        public Type type() {
            return constant.type();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Literal literal && id.equals(literal.id);
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }

    /** It remembers what has been found out about it, as the same large terms are asked about again and again. */
    final class Call implements Term {
        private final Function function;
        private final List<Term> arguments;
        private final Type type;
        private final int size;
        private final Identity id;

        // Each is null until it is asked for. Threads that race find the same.
        List<Leaf> leaves;
        Boolean neverNull;
        OptionalInt scale;

        public Call(Function function, List<Term> arguments, Type type, int size, Identity id) {
            this.function = function;
            this.arguments = arguments;
            this.type = type;
            this.size = size;
            this.id = id;
        }

        public Function function() {
            return function;
        }

        public List<Term> arguments() {
            return arguments;
        }

        @Override
        public Type type() {
            return type;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public Identity id() {
            return id;
        }

        @Override
        public String toString() {
            return function + arguments.toString();
        }

        public Term argument(int position) {
            return arguments.get(position);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Call call && id.equals(call.id);
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }
}
