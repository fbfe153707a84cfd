package dev.shunt.planner.explain;

import dev.shunt.algebra.ViewDefinition;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.normalize.IdleRankings;
import dev.shunt.planner.normalize.NormalView;
import java.util.List;

/** Enough of a view to tell how a later one differs: in its text, its rows or its columns; and what it reads. */
public record ViewDigest(Identity text, Identity rows, Identity columns, List<String> inputs) {
    public static ViewDigest of(NormalView view) {
        return new ViewDigest(textOf(view.definition()), rowsOf(view), columnsOf(view), view.inputs());
    }

    public static Identity rowsOf(NormalView view) {
        return IdleRankings.beneath(view.block().rows()).id();
    }

    /** Whether the view has the normal form that it had when this was made. */
    public boolean hasFormOf(NormalView view) {
        return columns.equals(Identity.of("columns").andInOrder(view.block().columns())) && rows.equals(rowsOf(view));
    }

    /** For a view that goes on being read under the form that this one had. */
    public ViewDigest rewordedAs(NormalView view) {
        return new ViewDigest(textOf(view.definition()), rows, columns, view.inputs());
    }

    public static Identity columnsOf(NormalView view) {
        return Identity.of("columns").andInOrder(view.block().columns());
    }

    public boolean isOf(ViewDefinition view) {
        return text.equals(textOf(view));
    }

    private static Identity textOf(ViewDefinition view) {
        return Identity.of(view.sql());
    }
}
