package dev.shunt.planner;

import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.form.Identity;
import java.util.List;
import java.util.Set;

/**
 * A view whose rows are not proved right, in the form that other semantics gave it. It keeps that form in later versions for as
 * long as it is one of the {@link SettledViews}, even if it is reworded. Planning it again changes one of these parts, as it was
 * found by that.
 */
public record DoubtfulView(String name, Identity rows, Identity columns, List<Field> fields, Set<StoreId> checks) {
    public static DoubtfulView of(String name, GraphVersion version) {
        ViewDigest digest = version.views().get(name);
        Catalog.Readable readable = version.catalog().relations().get(name);
        return new DoubtfulView(
                name, digest.rows(), digest.columns(), readable.fields(), Set.copyOf(readable.checks()));
    }

    public boolean isIn(GraphVersion version) {
        return version.views().containsKey(name) && equals(of(name, version));
    }
}
