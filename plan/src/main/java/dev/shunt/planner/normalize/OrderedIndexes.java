package dev.shunt.planner.normalize;

import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.SortKey;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** The normal form of a CREATE INDEX. */
final class OrderedIndexes {
    /** A lookup asks so many shards, and a value that has a quarter of all rows gives each of them under 2%. See journal/indexes.md. */
    private static final int USUAL_SPREAD = 16;

    private OrderedIndexes() {}

    /** The same rows and columns, read from a store that has them in the index's order. */
    static NormalRelation of(NormalRelation block, IndexDefinition index) {
        var key = new LinkedHashMap<Term, IndexOrder.Direction>();
        for (SortKey column : index.key()) {
            key.putIfAbsent(Terms.from(column.value(), block.columns()), IndexOrder.Direction.of(column));
        }
        // What tells rows apart ends the key. That spreads equal values, and serves pages by (created_at DESC, id
        // DESC).
        boolean descending = index.key().getLast().descending();
        for (Term term : tieBreakers(block)) {
            key.putIfAbsent(term, new IndexOrder.Direction(descending, descending));
        }
        key.keySet().removeIf(Term.Literal.class::isInstance);
        if (key.isEmpty()) {
            return block;
        }
        List<Term> storedBy = List.copyOf(key.keySet());
        int spread = index.spread()
                .orElse(
                        storedBy.getFirst().type().kind() == Type.Kind.BOOLEAN
                                ? IndexOrder.ALL_SHARDS
                                : isKey(storedBy.getFirst(), block.rows()) ? 1 : USUAL_SPREAD);
        var atom = Atom.Sealed.ordered(block.rows(), storedBy, new IndexOrder(List.copyOf(key.values()), spread));
        Instance stored = Instance.of(atom);
        return new NormalRelation(
                Rows.of(atom),
                block.columns().stream()
                        .map(column -> key.containsKey(column) || isTakenFromDocument(column)
                                ? stored.leaf(new Attribute.Passed(column))
                                : Terms.replaceLeaves(column, leaf -> stored.leaf(new Attribute.Passed(leaf))))
                        .toList());
    }

    private static boolean isKey(Term term, Rows rows) {
        return Dependencies.keyOf(rows).equals(Optional.of(List.of(term)));
    }

    private static List<Term> tieBreakers(NormalRelation block) {
        return Dependencies.keyOf(block.rows())
                .orElseGet(() -> Terms.sorted(List.<Term>copyOf(Terms.leaves(block.columns()))))
                .stream()
                .filter(term -> term.type().kind().hasOrderedKeys() && !Terms.usesClock(term))
                .toList();
    }

    /** Other formulas are computed on read, so that editing one is no work. This one would bring a whole JSON or array into the index. */
    private static boolean isTakenFromDocument(Term column) {
        return !Terms.usesClock(column)
                && Terms.leaves(column).stream()
                        .anyMatch(leaf -> !leaf.type().kind().hasOrderedKeys());
    }
}
