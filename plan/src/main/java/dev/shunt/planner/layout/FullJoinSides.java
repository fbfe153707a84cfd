package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute.Passed.Side;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.layout.LiveRoots.Origin;
import dev.shunt.planner.layout.LiveRoots.Pair;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the side that a full join keeps, which is the root of its left join. Either gives the same rows.
 *
 * <p>Keys decide first, as only a side that has one row for each key can be looked up. Then a live join keeps its side, since
 * all that it feeds could otherwise not be patched. A new one keeps the side with more joins: those are then made from the
 * root that the side has by itself, through the copies that are there, and not once more from the other.
 */
record FullJoinSides(SnowflakeSearch snowflakes, Precedent precedent, String view) {
    private record Option(Side kept, List<FullJoinHalf> halves, Rows rows, Atom root, Pair sides) {}

    /** Empty unless both halves can be lookups. */
    Optional<List<FullJoinHalf>> halvesOf(Atom.Full full) {
        List<Option> options = Stream.of(Side.values())
                .flatMap(kept -> option(full, kept).stream())
                .toList();
        // The live edges would not show which of two like roots was kept, so that must not depend on what an edit
        // changes.
        if (options.size() < 2
                || options.getFirst()
                        .sides
                        .root()
                        .overlaps(options.getFirst().sides.other())) {
            return options.stream().findFirst().map(Option::halves);
        }
        LiveRoots own = precedent.rootsBehind(view);
        Comparator<Option> merit = Comparator.comparing((Option option) -> own.hasFullJoin(option.sides))
                .thenComparing(option -> own.hasFullJoinWithASideOf(option.sides))
                .thenComparing(option -> precedent.roots().hasFullJoin(option.sides))
                .thenComparing(option -> own.hasLookup(option.sides))
                .thenComparingInt(option -> option.rows.instances().size())
                .thenComparing(option -> option.root instanceof Atom.Table)
                .thenComparing(option -> option.kept == full.writtenFirst());
        return Optional.of(Collections.max(options, merit).halves);
    }

    private Optional<Option> option(Atom.Full full, Side kept) {
        List<FullJoinHalf> halves = FullJoinHalf.of(full, kept);
        return rootOf(halves.getFirst())
                .flatMap(root -> rootOf(halves.getLast())
                        .map(other -> new Option(
                                kept,
                                halves,
                                kept == Side.LEFT ? full.left() : full.right(),
                                root,
                                new Pair(Origin.of(root), Origin.of(other)))));
    }

    private Optional<Atom> rootOf(FullJoinHalf half) {
        return snowflakes.of(half.rows()).map(snowflake -> snowflake.root().atom());
    }
}
