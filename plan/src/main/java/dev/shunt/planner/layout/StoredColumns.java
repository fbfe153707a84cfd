package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** Lets a formula over a store's own columns be written as a term, by taking the store for a table. */
public final class StoredColumns {
    private static final Instance STORE = Instance.of(new Atom.Table(new StoreId(0), List.of()));

    private StoredColumns() {}

    public static Term column(int column, Type type) {
        return STORE.leaf(new Attribute.Slot(column, type, false, Optional.empty()));
    }

    public static Expression read(Term formula) {
        return Terms.toExpression(formula, StoredColumns::slot);
    }

    static Expression slot(Term.Leaf leaf) {
        return read((Attribute.Slot) leaf.attribute());
    }

    private static Expression read(Attribute.Slot slot) {
        Expression own = new Port(Port.LEFT, slot.number()).read(slot.type());
        if (slot.former().isEmpty()) {
            return own;
        }
        Attribute.Slot.Former former = slot.former().get();
        Expression converted = new Expression.Call(Function.CAST, List.of(read(former.slot())), former.convertedTo());
        return new Expression.Call(Function.COALESCE, List.of(own, converted), slot.type());
    }
}
