package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Port;
import java.util.List;

/** The store that a design became, and the real number of each of its columns. */
record PlacedStore(StoreId store, List<Integer> columns) {
    int column(int designed) {
        return designed == Port.EXTRA ? designed : columns.get(designed);
    }
}
