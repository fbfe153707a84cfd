package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Passed.Side;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Several lookups by the same columns, made as one lookup in the full join of their right sides.
 *
 * <pre>
 * (parcels LEFT JOIN claims) LEFT JOIN handling   =   parcels LEFT JOIN (claims FULL JOIN handling)
 * </pre>
 *
 * The part in brackets is stored. On the right it is narrow, and no change to the parcels, in their rows or in their
 * definition, touches it.
 *
 * <p>Safety: each right side has at most one row for a key, so the full join has too, and it has NULLs for just the
 * sides that have none. A NULL key matches nothing either way. The keys must be plain columns, so that a missing side's
 * are NULL, and of one type in which equal values are the same, so that either side's key can stand for both.
 *
 * @param key over {@code rows}, and in the order of the anchors
 * @param restate turns a leaf of one of the lookups into one over {@code rows}
 */
record MergedLookups(
        List<Instance> lookups, Rows rows, List<Term> key, java.util.function.Function<Term.Leaf, Term> restate) {
    /** The columns by which it is looked up, in canonical order. Empty unless it can be merged with others. */
    static List<Term.Leaf> anchorsOf(Instance instance) {
        return List.copyOf(keyByAnchor(instance).keySet());
    }

    /** The lookups must have the same {@link #anchorsOf anchors}. */
    static MergedLookups of(List<Instance> lookups) {
        return lookups.stream()
                .map(MergedLookups::alone)
                .reduce(MergedLookups::with)
                .orElseThrow();
    }

    Operand operand() {
        return new Operand(rows, leaf -> lookups.contains(leaf.instance()), term -> Terms.replaceLeaves(term, restate));
    }

    /** The conjuncts that find the one row. */
    List<Term> condition() {
        return anchorsOf(lookups.getFirst()).stream()
                .map(anchor -> Terms.test(
                        Function.EQUAL,
                        anchor,
                        lookups.stream()
                                .<Term>map(lookup -> lookup.leaf(new Attribute.Passed(
                                        Side.RIGHT, keyByAnchor(lookup).get(anchor))))
                                .reduce(MergedLookups::either)
                                .orElseThrow()))
                .toList();
    }

    private static MergedLookups alone(Instance lookup) {
        return new MergedLookups(
                List.of(lookup),
                ((Atom.Attachment) lookup.atom()).right(),
                List.copyOf(keyByAnchor(lookup).values()),
                MergedLookups::passed);
    }

    private MergedLookups with(MergedLookups next) {
        List<Term> equalKeys = IntStream.range(0, key.size())
                .mapToObj(i -> Terms.test(
                        Function.EQUAL,
                        through(Instance.SELF, Side.LEFT, key.get(i)),
                        through(Instance.SELF, Side.RIGHT, next.key.get(i))))
                .toList();
        Instance full = Instance.of(Atom.Full.of(rows, next.rows, equalKeys));
        return new MergedLookups(
                Lists.concatenate(lookups, next.lookups),
                Rows.of(full.atom()),
                IntStream.range(0, key.size())
                        .mapToObj(i -> either(
                                through(full, Side.LEFT, key.get(i)), through(full, Side.RIGHT, next.key.get(i))))
                        .toList(),
                leaf -> lookups.contains(leaf.instance())
                        ? full.leaf(new Attribute.Passed(Side.LEFT, restate.apply(leaf)))
                        : full.leaf(new Attribute.Passed(Side.RIGHT, next.restate.apply(leaf))));
    }

    private static Term passed(Term.Leaf leaf) {
        return ((Attribute.Passed) leaf.attribute()).term();
    }

    /** Empty unless it is a lookup whose condition only equates columns of one type, one to one. */
    private static SortedMap<Term.Leaf, Term> keyByAnchor(Instance instance) {
        var key = new TreeMap<Term.Leaf, Term>(Term.ORDER);
        if (!instance.isLookup()) {
            return key;
        }
        for (Term conjunct : ((Atom.Attachment) instance.atom()).condition()) {
            if (!(conjunct instanceof Term.Call call
                    && call.function() == Function.EQUAL
                    && call.argument(0) instanceof Term.Leaf first
                    && call.argument(1) instanceof Term.Leaf second
                    && isSelf(first) != isSelf(second)
                    && first.type().equals(second.type())
                    && TermLogic.equalMeansSame(first)
                    && key.put(isSelf(first) ? second : first, passed(isSelf(first) ? first : second)) == null)) {
                return new TreeMap<>(Term.ORDER);
            }
        }
        return key;
    }

    private static boolean isSelf(Term.Leaf leaf) {
        return leaf.instance().equals(Instance.SELF);
    }

    private static Term through(Instance join, Side side, Term term) {
        return Terms.replaceLeaves(term, leaf -> join.leaf(new Attribute.Passed(side, leaf)));
    }

    private static Term either(Term first, Term second) {
        return Terms.call(Function.COALESCE, first.type(), first, second);
    }
}
