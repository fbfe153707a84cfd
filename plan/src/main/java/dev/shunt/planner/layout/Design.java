package dev.shunt.planner.layout;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.wiring.Input;
import java.util.List;

/** A store that the graph needs. Its id, and those of its accumulators, are placeholders. */
public sealed interface Design extends Identity.Bearer permits GroupDesign, RowDesign {
    Store.Derived shape();

    /** The first view that needed it. */
    String view();

    /** What it is fed from. */
    List<Input> inputs();

    /** Whether it is live, and kept for a view that is not being laid out. It is then only read, and has no inputs here. */
    default boolean stands() {
        return inputs().isEmpty();
    }
}
