package dev.shunt.planner.layout;

import dev.shunt.algebra.Percentile;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Term;
import java.util.List;
import java.util.Optional;

/** What one accumulator holds. {@code levels} and {@code route} are as for a measure. */
public record Cell(
        Accumulator.Kind kind,
        Term argument,
        List<Atom.Group> levels,
        List<Atom.Group> route,
        Optional<Percentile> percentile)
        implements Identity.Bearer {
    /** Any but a percentile. */
    public Cell(Accumulator.Kind kind, Term argument, List<Atom.Group> levels, List<Atom.Group> route) {
        this(kind, argument, levels, route, Optional.empty());
    }

    public Accumulator accumulator(int id) {
        return new Accumulator(id, kind, percentile);
    }

    /** Whether the accumulator would compute it, if it were fed the same values. */
    public boolean suits(Accumulator held) {
        return held.equals(accumulator(held.id()));
    }

    /** Says what its value is. */
    @Override
    public Identity id() {
        return Identity.of(kind).and(argument.id()).andInOrder(levels).and(percentile);
    }

    /** Says what its state is. An extreme keeps every value that it is fed, so for one it matters who feeds it. */
    public Identity stateId() {
        return isTotal() || route.isEmpty()
                ? id()
                : id().and(route.getFirst().id()).shapedAs(id());
    }

    public boolean isTotal() {
        return !kind.keepsValues();
    }

    /** Whether it is fed the groups' own rows, and could be added up from buckets of them. */
    boolean allowsTwoStages() {
        return levels.isEmpty() && route.isEmpty() && percentile.isEmpty();
    }

    /** The same cell in the first group of the route. */
    Cell finer() {
        return new Cell(kind, argument, levels, route.subList(1, route.size()));
    }
}
