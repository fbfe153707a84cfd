package dev.shunt.impact;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.IdleRankings;
import java.util.HashMap;
import java.util.Map;

/**
 * Identities for columns. In the normal form each column of a window's rows is known by all that window's calls, so it would seem to have
 * new values whenever another call comes or goes. Here it is known by its own.
 */
final class ColumnMeaning {
    private final Map<Term.Leaf, Term> known = new HashMap<>();

    Identity of(Term column, Rows rows) {
        return restated(column, rows).id();
    }

    /** Without a key, a window's other columns may decide the order of its ties. */
    private Term restated(Term term, Rows rows) {
        return rows.soleAtom().orElse(null) instanceof Atom.Ranked window
                        && window.key().isPresent()
                ? Terms.replaceLeaves(term, leaf -> remembered(leaf, window))
                : term;
    }

    private Term remembered(Term.Leaf leaf, Atom.Ranked window) {
        Term term = known.get(leaf);
        if (term == null) {
            term = switch (leaf.attribute()) {
                case Attribute.Passed passed -> restated(passed.term(), window.input());
                case Attribute.WindowResult result -> byItsCall(leaf, window, result.position());
                case Attribute.Rank _ when window.isRowNumber() -> byItsCall(leaf, window, 0);
                case Attribute _ -> leaf;
            };
            known.put(leaf, term);
        }
        return term;
    }

    private Term byItsCall(Term.Leaf result, Atom.Ranked window, int position) {
        Rows input = window.input();
        Atom.Ranked.Call call = window.asWindow().calls().get(position);
        Identity id = Atom.Ranked.Call.idOf(call.shape(), of(call.argument(), input))
                .and(IdleRankings.beneath(input).id())
                .andInAnyOrder(window.partition().stream()
                        .map(key -> restated(key, input))
                        .toList())
                .and(window.asWindow().peerKeys())
                .andInOrder(window.order().stream()
                        .map(key ->
                                new Atom.Ranked.Order(restated(key.value(), input), key.descending(), key.nullsFirst()))
                        .toList());
        return new Term.Leaf(
                result.instance(), result.attribute(), result.type(), result.neverNull(), result.scale(), id);
    }
}
