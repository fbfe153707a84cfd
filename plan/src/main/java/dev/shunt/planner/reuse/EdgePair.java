package dev.shunt.planner.reuse;

import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;

/**
 * An old edge and a new one, written over the same stores and lookups so that they can be compared column by column.
 *
 * <p>Safety: the old one is moved only from a store onto its fork, which starts equal to it, or onto a {@linkplain WiderStores wider one}.
 *
 * @param lookupsApart how many lookups only one of the two has
 */
record EdgePair(Edge old, Edge next, int lookupsApart) {
    /** They must {@linkplain Difference#readSameStores read the same stores}. */
    static EdgePair of(Edge old, Edge next, ReuseState reuse) {
        if (next.input().root().isEmpty()) {
            return new EdgePair(old.withInput(next.input().map(id -> id, _ -> Difference.condition(old))), next, 0);
        }
        List<Edge> both = LookupTree.united(List.of(ontoSuccessors(old, next.input(), reuse), next));
        int apart = 2 * both.getFirst().input().lookups().size()
                - old.input().lookups().size()
                - next.input().lookups().size();
        return new EdgePair(both.getFirst(), both.getLast(), apart);
    }

    /** No binary join reads a stack, so its columns stay as they are. */
    private static Edge ontoSuccessors(Edge old, Input other, ReuseState reuse) {
        Edge moved = ontoForks(old, other, reuse);
        return reuse.wider().anyIn(old.input()) ? moved : reuse.wider().renumbered(moved);
    }

    /** Each lookup goes to the store in which the other input makes it, if that does. */
    private static Edge ontoForks(Edge old, Input other, ReuseState reuse) {
        var tree = new LookupTree(other.root().orElseThrow());
        other.lookups().forEach(tree::add);
        var sides = new ArrayList<>(List.of(Port.LEFT));
        for (Lookup own : old.input().lookups()) {
            Lookup lookup = own.hostedOn(sides.get(own.host()));
            sides.add(tree.add(other.lookups().stream()
                    .filter(each -> each.map(reuse.asReadBy(old), key -> key)
                            .withWidestKey()
                            .equals(lookup.withWidestKey()))
                    .findFirst()
                    .orElse(lookup)));
        }
        return LookupTree.trimmed(old.over(
                tree.input(),
                each -> sides.size() == 1
                        ? each
                        : Port.move(each, port -> new Port(sides.get(port.side()), port.column()))));
    }
}
