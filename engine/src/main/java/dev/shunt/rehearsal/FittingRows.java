package dev.shunt.rehearsal;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Evaluator;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.tables.Refit;
import dev.shunt.value.RowCodec;
import java.util.HashMap;
import java.util.List;

/** A plan may take it that a table's rows fit its next definition, as there is no swap otherwise. So it is tried only on such rows. */
final class FittingRows {
    private FittingRows() {}

    /** Of some writes to the live tables. */
    static List<RowChange> among(List<RowChange> writes, GraphVersion live, GraphVersion next) {
        var altered = new HashMap<StoreId, Catalog.Writable>();
        next.catalog()
                .tables()
                .values()
                .forEach(table -> altered.put(table.store().id(), table));
        var misfits = new HashMap<StoreId, Evaluator>();
        for (Catalog.Writable before : live.catalog().tables().values()) {
            Catalog.Writable after = altered.getOrDefault(before.store().id(), before);
            if (!after.equals(before)) {
                misfits.put(
                        before.store().id(),
                        Evaluator.lenient(
                                Refit.inPlace(live.catalog(), before, after).misfits()));
            }
        }
        return writes.stream()
                .filter(write -> write.deletes()
                        || !misfits.containsKey(write.table())
                        || !misfits.get(write.table()).test(RowCodec.decode(write.row())))
                .toList();
    }
}
