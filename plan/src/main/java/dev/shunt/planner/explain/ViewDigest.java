package dev.shunt.planner.explain;

import dev.shunt.algebra.ViewDefinition;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.normalize.NormalView;
import java.util.List;

/** Enough of a view to tell how a later one differs: in its text, its rows or its columns; and what it reads. */
public record ViewDigest(Identity text, Identity rows, Identity columns, List<String> inputs) {
    public static ViewDigest of(NormalView view) {
        return new ViewDigest(view.textId(), view.rowsId(), view.columnsId(), view.inputs());
    }

    /** Whether the view has the normal form that it had when this was made. */
    public boolean hasFormOf(NormalView view) {
        return columns.equals(view.columnsId()) && rows.equals(view.rowsId());
    }

    /** For a view that goes on being read under the form that this one had. */
    public ViewDigest rewordedAs(NormalView view) {
        return new ViewDigest(view.textId(), rows, columns, view.inputs());
    }

    public boolean isOf(ViewDefinition view) {
        return text.equals(NormalView.textIdOf(view));
    }
}
