package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.WindowLayer;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * From which rows some live edges start. A join that keeps its root keeps its copies, and what it feeds can be patched.
 *
 * @param lookups each root, with each store that it looks up
 * @param fullJoins for each that is made of lookups, the side that it keeps and the other
 */
public record LiveRoots(Set<Origin> roots, Set<Pair> lookups, Set<Pair> fullJoins) {
    /** The {@linkplain Likeness#outline outlines} of the tables, groups and rankings that say which rows there are. */
    public record Origin(Set<Long> outlines) {
        static Origin of(Atom atom) {
            if (atom instanceof Atom.Ranked ranked
                    && WindowLayer.of(ranked, WindowLayer.Live.NONE).orElse(null) instanceof WindowLayer layer) {
                return new Origin(Set.of(atom.id().outline(), layer.storeId().outline()));
            }
            if (atom instanceof Atom.Table || atom instanceof Atom.Group || atom instanceof Atom.Ranked) {
                return new Origin(Set.of(atom.id().outline()));
            }
            return new Origin(JoinOrder.inputsOf(atom).stream()
                    .flatMap(rows -> rows.instances().stream())
                    .filter(instance -> !instance.isAttachment())
                    .distinct()
                    .flatMap(instance -> of(instance.atom()).outlines.stream())
                    .collect(Collectors.toSet()));
        }

        boolean overlaps(Origin other) {
            return !Collections.disjoint(outlines, other.outlines);
        }
    }

    public record Pair(Origin root, Origin other) {
        boolean overlaps(Pair pair) {
            return root.overlaps(pair.root) && other.overlaps(pair.other);
        }
    }

    boolean hasRoot(Origin root) {
        return roots.stream().anyMatch(root::overlaps);
    }

    boolean hasLookup(Pair pair) {
        return lookups.stream().anyMatch(pair::overlaps);
    }

    boolean hasFullJoin(Pair pair) {
        return fullJoins.stream().anyMatch(pair::overlaps);
    }

    /** An edit may have redefined the other side. */
    boolean hasFullJoinWithASideOf(Pair pair) {
        return fullJoins.stream().anyMatch(live -> live.root.overlaps(pair.root) || live.other.overlaps(pair.other));
    }
}
