package dev.shunt.planner.normalize;

import dev.shunt.algebra.RankKind;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Atom.Ranked.Order;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The normal form of window ranks and of LIMIT. */
final class Rankings {
    private Rankings() {}

    /** Gives the input's columns, then the rank. */
    static NormalRelation rank(NormalRelation input, RankKind kind, List<Term> partition, List<Order> order) {
        List<Order> complete = kind == RankKind.ROW_NUMBER ? withoutTies(input, partition, order) : order;
        var atom = Atom.Ranked.of(input.rows(), kind, partition, complete);
        Instance instance = Instance.of(atom);
        var columns = new ArrayList<Term>();
        for (Term column : input.columns()) {
            columns.add(Terms.replaceLeaves(column, leaf -> instance.leaf(new Attribute.Passed(leaf))));
        }
        columns.add(instance.leaf(new Attribute.Rank()));
        return new NormalRelation(Rows.of(atom), columns);
    }

    static NormalRelation slice(NormalRelation input, List<Order> order, long offset, OptionalLong limit) {
        NormalRelation ranked = rank(input, RankKind.ROW_NUMBER, List.of(), order);
        Term rank = ranked.columns().getLast();
        var bounds = new ArrayList<Term>();
        if (offset > 0) {
            bounds.add(Terms.test(Function.LESS, Terms.literal(offset, Type.BIGINT), rank));
        }
        if (limit.isPresent() && limit.getAsLong() < Long.MAX_VALUE - offset) {
            bounds.add(
                    Terms.test(Function.LESS_OR_EQUAL, rank, Terms.literal(offset + limit.getAsLong(), Type.BIGINT)));
        }
        return ranked.with(ranked.columns().subList(0, input.columns().size())).where(Terms.and(bounds));
    }

    /**
     * Two stores with one identity must number their rows alike, whichever other columns they hold. So ties are broken
     * by a key, or failing that by every value that the store could come to hold. Those are the leaves beneath the columns, not their formulas: two rows of one day still differ in the time that is stored for it.
     */
    private static List<Order> withoutTies(NormalRelation input, List<Term> partition, List<Order> order) {
        List<Term> given =
                Lists.concatenate(partition, order.stream().map(Order::value).toList());
        Dependencies fixed = Dependencies.of(input.rows(), given);
        var complete = new ArrayList<>(order);
        List<Term> tieBreakers =
                Dependencies.keyOf(input.rows()).orElseGet(() -> List.copyOf(Terms.leaves(input.columns())));
        for (Term term : Terms.sorted(tieBreakers)) {
            if (!given.contains(term) && !fixed.determines(term)) {
                complete.add(new Order(term, false, false));
            }
        }
        return complete;
    }
}
