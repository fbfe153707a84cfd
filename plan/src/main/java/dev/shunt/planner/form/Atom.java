package dev.shunt.planner.form;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** A multiset of rows that inner joins and filters are not merged into. */
public sealed interface Atom extends Identity.Bearer {
    /** Attributes that no two rows share, if any are known. */
    default Optional<List<Attribute>> key() {
        return Optional.empty();
    }

    record Table(StoreId store, List<Attribute> primaryKey) implements Atom {
        @Override
        public Identity id() {
            return Identity.of("table").and(store.number());
        }

        @Override
        public Optional<List<Attribute>> key() {
            return Optional.of(primaryKey);
        }
    }

    /**
     * One row for each value of the keys, none of which the others determine.
     *
     * @param global whether there is one row even for no input
     * @param finer the group that it was written over, if it was. This is no part of its identity
     */
    record Group(Rows input, List<Term> keys, boolean global, Optional<Group> finer, Dependencies fixed, Identity id)
            implements Atom {
        public static Group of(Rows input, List<Term> keys, boolean global, Optional<Group> finer) {
            Identity id =
                    Identity.of(global ? "global" : "group").and(input.id()).andInAnyOrder(keys);
            return new Group(input, keys, global, finer, Dependencies.of(input, keys), id);
        }

        /** Restates a term over the input as one over this group's own rows, if each group has one value of it. */
        public Optional<Term> restate(Term term) {
            Instance self = Instance.of(this);
            if (keys.contains(term)) {
                return Optional.of(self.leaf(new Attribute.Passed(term)));
            }
            return Derivation.derive(
                    term,
                    part -> fixed.fixes(part) ? Optional.of(self.leaf(new Attribute.Passed(part))) : Optional.empty());
        }

        @Override
        public Optional<List<Attribute>> key() {
            return Optional.of(passed(keys));
        }
    }

    /** UNION ALL. */
    record Union(List<Branch> branches, Identity id) implements Atom {
        /** Each row counts {@code copies} times. */
        public record Branch(Rows rows, Term copies) implements Identity.Bearer {
            @Override
            public Identity id() {
                return rows.id().and(copies.id());
            }
        }

        public static Union of(List<Branch> branches) {
            Identity id = Identity.of("union").andInOrder(branches);
            // A VALUES list has one shape, so that its rows can come and go as a filter's do.
            boolean isList =
                    branches.stream().allMatch(branch -> branch.rows.instances().isEmpty());
            return new Union(branches, isList ? id.shapedAs(Identity.of("values")) : id);
        }
    }

    /** The input's rows, each with an {@link Attribute.Rank}, or if there is a window, with an {@link Attribute.WindowResult} for each call. */
    record Ranked(
            Rows input,
            RankKind kind,
            Optional<Window> window,
            List<Term> partition,
            List<Order> order,
            Optional<List<Attribute>> key,
            Identity id)
            implements Atom {
        public record Order(Term value, boolean descending, boolean nullsFirst) implements Identity.Bearer {
            @Override
            public Identity id() {
                return value.id().and(descending ? 1 : 0).and(nullsFirst ? 1 : 0);
            }

            public Order reversed() {
                return new Order(value, !descending, !nullsFirst);
            }
        }

        /** The sequences of the partition and of a window's calls are a part of its identity, as its store has them so. */
        public static Ranked of(Rows input, RankKind kind, List<Term> partition, List<Order> order) {
            List<Term> parts = partition.stream().distinct().toList();
            Identity id = Identity.of(kind).and(input.id()).andInOrder(parts).andInOrder(order);
            return new Ranked(
                    input,
                    kind,
                    Optional.empty(),
                    parts,
                    order,
                    Dependencies.keyOf(input).map(Atom::passed),
                    id);
        }

        /** The same rows in the same order, with a window's results in place of their numbers. */
        public Ranked with(Window computed) {
            return new Ranked(
                    input,
                    kind,
                    Optional.of(computed),
                    partition,
                    order,
                    key,
                    id.and(computed.peerKeys).andInOrder(computed.calls));
        }

        public boolean isRowNumber() {
            return window.isEmpty() && kind == RankKind.ROW_NUMBER;
        }

        /** Its window, or for a ROW_NUMBER the running count that gives the same. */
        public Window asWindow() {
            return window.orElseGet(() -> new Window(
                    order.size(),
                    List.of(new Call(
                            new WindowCall(WindowCall.Kind.SUM, Expression.ONE, Frame.UP_TO_ROW, null, Type.BIGINT),
                            Terms.ONE))));
        }

        /** Whether it could be a part of a {@link dev.shunt.dataflow.WindowStack}. */
        public boolean canBeStacked() {
            return (window.isPresent() || isRowNumber())
                    && asWindow().calls.stream()
                            .noneMatch(call -> call.shape.kind().isForFirstRow() || Terms.usesClock(call.argument))
                    && partition.stream().noneMatch(Terms::usesClock)
                    && RowKeys.of(Rows.of(this)).isPresent();
        }

        /** Present if its input is all the rows of another. */
        public Optional<Ranked> rankedInput() {
            return input.soleAtom()
                    .filter(atom -> atom instanceof Ranked && !input.isFiltered())
                    .map(Ranked.class::cast);
        }

        /** {@code peerKeys} is how many of the order's keys say which rows are peers. */
        public record Window(int peerKeys, List<Call> calls) {}

        /** {@code argument} takes the place of the one in {@code shape}. */
        public record Call(WindowCall shape, Term argument) implements Identity.Bearer {
            @Override
            public Identity id() {
                return idOf(shape, argument.id());
            }

            public static Identity idOf(WindowCall shape, Identity argument) {
                return Identity.of(shape.kind()).and(argument).and(shape.frame() + " " + shape.parameter());
            }
        }
    }

    /**
     * The right side of a left, semi or anti join. It hangs on the other instances of its rows, through its condition,
     * so these joins too can be written in any order.
     *
     * @param condition conjuncts that see the right side as attributes of {@link Instance#SELF}
     * @param unique whether no row has two matches
     */
    record Attachment(JoinKind kind, Rows right, List<Term> condition, boolean unique, Identity id) implements Atom {
        public static Attachment of(JoinKind kind, Rows right, List<Term> condition, boolean unique) {
            Identity id = Identity.of(kind).and(right.id()).andInAnyOrder(condition);
            return new Attachment(kind, right, Terms.sorted(condition), unique, id);
        }

        /** Whether it only adds columns, and so is no part of which rows there are. */
        public boolean isLookup() {
            return kind == JoinKind.LEFT && unique;
        }

        /** Whether it can turn one row into several. Otherwise attaching it twice is as attaching it once. */
        public boolean multiplies() {
            return kind == JoinKind.LEFT && !unique;
        }
    }

    /**
     * A full join. The condition's conjuncts see both sides as attributes of {@link Instance#SELF}.
     *
     * @param writtenFirst the side that its SQL names first. This is no part of its identity
     */
    record Full(Rows left, Rows right, List<Term> condition, Attribute.Passed.Side writtenFirst, Identity id)
            implements Atom {
        public static Full of(Rows left, Rows right, List<Term> condition, Attribute.Passed.Side writtenFirst) {
            Identity id = Identity.of("full").and(left.id()).and(right.id()).andInAnyOrder(condition);
            return new Full(left, right, Terms.sorted(condition), writtenFirst, id);
        }
    }

    /** The input's rows, stored under {@code storedBy} because writing them out in each reader would grow too large, or in the {@code order} of an index. */
    record Sealed(
            Rows input, List<Term> storedBy, Optional<IndexOrder> order, Optional<List<Attribute>> key, Identity id)
            implements Atom {
        public static Sealed ordered(Rows input, List<Term> storedBy, IndexOrder order) {
            Identity id =
                    Identity.of("ordered").and(input.id()).andInOrder(storedBy).and(order.spread());
            for (IndexOrder.Direction direction : order.directions()) {
                id = id.and(direction.descending() ? 1 : 0).and(direction.nullsFirst() ? 1 : 0);
            }
            return new Sealed(
                    input,
                    storedBy,
                    Optional.of(order),
                    Dependencies.keyOf(input).map(Atom::passed),
                    id);
        }

        public static Sealed of(Rows input, List<Term> columns) {
            Optional<List<Term>> key = Dependencies.keyOf(input);
            List<Term> storedBy = key.orElseGet(() -> columns.stream()
                    .filter(column -> !(column instanceof Term.Literal))
                    .limit(1)
                    .toList());
            Identity id = Identity.of("sealed").and(input.id()).andInOrder(storedBy);
            return new Sealed(input, storedBy, Optional.empty(), key.map(Atom::passed), id);
        }
    }

    /** Stands for a join within its own condition. */
    record Self() implements Atom {
        @Override
        public Identity id() {
            return Identity.of("self");
        }
    }

    private static List<Attribute> passed(List<Term> terms) {
        return terms.stream().<Attribute>map(Attribute.Passed::new).toList();
    }
}
