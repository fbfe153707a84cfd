package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Port;
import java.util.List;

/** The store that a design became, and the real number of each of its columns and window calls. */
record PlacedStore(StoreId store, List<Integer> columns, List<Integer> calls) {
    PlacedStore(StoreId store, List<Integer> columns) {
        this(store, columns, List.of());
    }

    int column(int designed) {
        if (designed >= RowDesign.FIRST_CALL) {
            return calls.get(designed - RowDesign.FIRST_CALL);
        }
        return designed == Port.EXTRA ? designed : columns.get(designed);
    }
}
