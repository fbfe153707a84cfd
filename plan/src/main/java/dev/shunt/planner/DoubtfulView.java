package dev.shunt.planner;

import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.form.Identity;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Set;

/**
 * A view whose rows are not proved right, in the form that other semantics gave it. It keeps that form in later versions for as
 * long as it is one of the {@link SettledViews}, even if it is reworded or its columns are renamed. Planning it again changes the
 * form, as it was found by that.
 *
 * @param unchecked whether it is one of the {@link UncheckedViews}
 */
public record DoubtfulView(String name, Form form, boolean unchecked) {
    public record Form(Identity rows, Identity columns, List<Type> types, Set<StoreId> checks) {
        static Form of(String name, GraphVersion version) {
            ViewDigest digest = version.views().get(name);
            Catalog.Readable readable = version.catalog().relations().get(name);
            return new Form(
                    digest.rows(),
                    digest.columns(),
                    readable.fields().stream().map(Field::type).toList(),
                    Set.copyOf(readable.checks()));
        }
    }

    public boolean isIn(GraphVersion version) {
        return version.views().containsKey(name) && form.equals(Form.of(name, version));
    }

    /** A view that is added later takes over the checks of those that it reads, and so lacks what they lack. */
    public Set<String> withheldIn(GraphVersion version) {
        if (!isIn(version)) {
            return Set.of();
        }
        return unchecked ? version.withReaders(List.of(name)) : Set.of(name);
    }
}
