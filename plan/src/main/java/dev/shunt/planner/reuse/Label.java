package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.layout.IndexedRows;
import dev.shunt.planner.wiring.Part;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * What a store holds, by which a later plan knows it.
 *
 * @param view the first view that needs it
 * @param grouped for groups, the rows that they group, unless they only tell a join which keys there are
 * @param indexed for an index, the rows that it holds
 */
public record Label(
        StoreId store,
        Identity id,
        String view,
        Optional<Identity> grouped,
        Optional<IndexedRows> indexed,
        List<Column> columns) {
    /** {@code number} is as in an edge's ports. */
    public record Column(int number, Identity id) {}

    /** Lookups only add columns, so groups that differ in them group the same rows. */
    static Identity grouped(Rows rows) {
        return rows.supplying(List.of()).id();
    }

    /** Whether the two differ at most in their view. */
    public boolean hasContentsOf(Label other) {
        return other.equals(of(other.view));
    }

    public Label of(String otherView) {
        return new Label(store, id, otherView, grouped, indexed, columns);
    }

    OptionalInt find(Identity content) {
        for (Column column : columns) {
            if (column.id.equals(content)) {
                return OptionalInt.of(column.number);
            }
        }
        return OptionalInt.empty();
    }

    /** 0 if it does not say what the column holds. */
    long outlineOf(int column) {
        return columns.stream()
                .filter(each -> each.number == column)
                .mapToLong(each -> each.id.outline())
                .findFirst()
                .orElse(0);
    }

    Label withColumns(List<Column> others) {
        return new Label(store, id, view, grouped, indexed, List.copyOf(others));
    }

    /** What is left of it if only these parts are. */
    Optional<Label> within(Set<Part> parts, Store labelled) {
        return parts.contains(Part.first(labelled))
                ? Optional.of(withColumns(columns.stream()
                        .filter(column -> parts.contains(Part.holding(labelled, column.number)))
                        .toList()))
                : Optional.empty();
    }
}
