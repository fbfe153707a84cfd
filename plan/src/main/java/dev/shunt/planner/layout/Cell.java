package dev.shunt.planner.layout;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Term;
import java.util.List;

/** What one accumulator holds. {@code levels} and {@code route} are as for a measure. */
public record Cell(Accumulator.Kind kind, Term argument, List<Atom.Group> levels, List<Atom.Group> route)
        implements Identity.Bearer {
    /** Says what its value is. */
    @Override
    public Identity id() {
        return Identity.of(kind).and(argument.id()).andInOrder(levels);
    }

    /** Says what its state is. An extreme keeps every value that it is fed, so for one it matters who feeds it. */
    public Identity stateId() {
        return isTotal() || route.isEmpty()
                ? id()
                : id().and(route.getFirst().id()).shapedAs(id());
    }

    public boolean isTotal() {
        return kind == Accumulator.Kind.BIGINT_TOTAL || kind == Accumulator.Kind.NUMERIC_TOTAL;
    }

    /** Whether it is fed the groups' own rows, and not finer groups. */
    boolean isOfTheRows() {
        return levels.isEmpty() && route.isEmpty();
    }

    /** The same cell in the first group of the route. */
    Cell finer() {
        return new Cell(kind, argument, levels, route.subList(1, route.size()));
    }
}
