package dev.shunt.planner.form;

import dev.shunt.algebra.Percentile;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A column of an {@link Atom}. Atoms do not list these: an attribute says all there is to know of itself. */
public sealed interface Attribute extends Identity.Bearer {
    Type type();

    /**
     * A column of a base table. A wider type holds the same values, so it is the same attribute, unless it loses one of
     * the two facts that rewrites rely on.
     *
     * @param former where rows hold the column, in a narrower type, that were written before it had this slot
     */
    record Slot(int number, Type type, boolean notNull, Optional<Former> former) implements Attribute {
        /** {@code convertedTo} is the type that the column had just after it left that slot. */
        public record Former(Slot slot, Type convertedTo) {}

        @Override
        public Identity id() {
            Identity slot = Identity.of("slot").and(number);
            return slot.and(notNull ? 1 : 0).and(type.scale()).shapedAs(slot);
        }
    }

    /** A term over the atom's input. For a group, it is one that has the same value throughout the group. */
    record Passed(Side side, Term term) implements Attribute {
        /** An atom with one input has it on the left. */
        public enum Side {
            LEFT,
            RIGHT
        }

        public Passed(Term term) {
            this(Side.LEFT, term);
        }

        @Override
        public Type type() {
            return term.type();
        }

        @Override
        public Identity id() {
            return Identity.of(side).and(term.id());
        }
    }

    /** A column of a union: one term for each branch. */
    record Choice(List<Term> terms, Type type) implements Attribute {
        @Override
        public Identity id() {
            // A union of no branches has only its types to tell its columns apart.
            Identity id =
                    Identity.of(terms.isEmpty() ? type.kind().name() : "choice").andInOrder(terms);
            return terms.stream().allMatch(Term.Literal.class::isInstance)
                    ? id.shapedAs(Identity.of(TypeFacts.family(type)))
                    : id;
        }
    }

    /** The result of the call at this position in its atom's window. */
    record WindowResult(int position, Type type) implements Attribute {
        @Override
        public Identity id() {
            return Identity.of("window").and(position);
        }
    }

    record Rank() implements Attribute {
        @Override
        public Type type() {
            return Type.BIGINT;
        }

        @Override
        public Identity id() {
            return Identity.of("rank");
        }
    }

    /**
     * An aggregate. It does not say which group it belongs to, so a sum of sums is the same measure on a coarser group.
     *
     * @param levels empty if it is taken over the group's input. Otherwise it is taken over the last of these finer
     *     groups, each of which groups the rows of the one before: days are counted so, and distinct values
     * @param route the finer groups, nearest first, from whose own value of it it was added up. This is no part of its
     *     identity
     */
    record Measure(
            Kind kind, Term argument, List<Atom.Group> levels, List<Atom.Group> route, Optional<Percentile> percentile)
            implements Attribute {
        /** Any but a percentile. */
        public Measure(Kind kind, Term argument, List<Atom.Group> levels, List<Atom.Group> route) {
            this(kind, argument, levels, route, Optional.empty());
        }

        public enum Kind {
            /** The number of rows for which the argument is true. */
            COUNT,
            SUM,
            /** A sum as it is stored: 0 when empty, of no certain scale, and of integers perhaps beyond its type. */
            TOTAL,
            MIN,
            MAX,
            /** It is never added up from finer groups. */
            PERCENTILE
        }

        public Measure addedUpFrom(Atom.Group finer) {
            return new Measure(
                    kind,
                    argument,
                    levels,
                    Stream.concat(Stream.of(finer), route.stream()).toList());
        }

        /** A count or a sum as it is stored. */
        public Measure total() {
            return new Measure(
                    Kind.TOTAL, kind == Kind.COUNT ? Terms.when(argument, Terms.ONE) : argument, levels, route);
        }

        @Override
        public Type type() {
            return switch (kind) {
                case COUNT -> Type.BIGINT;
                case SUM -> TypeFacts.fitsInt(argument.type()) ? Type.BIGINT : Type.NUMERIC;
                case TOTAL -> argument.type().kind().integral() ? Type.BIGINT : Type.NUMERIC;
                case MIN, MAX, PERCENTILE -> argument.type();
            };
        }

        @Override
        public Identity id() {
            Identity id =
                    Identity.of(kind).and(argument.id()).andInOrder(levels).and(percentile);
            return kind == Kind.SUM ? id.and(type().kind().name()) : id;
        }
    }
}
