package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Atom;
import java.util.Set;

/** What the layout of one join needs to know of the whole blueprint. */
interface LayoutContext {
    GroupKey keyOf(Atom.Group group);

    /** Whether a join on a range, which would otherwise have these sides, may have a span after its key. */
    boolean maySeek(Precedent.LiveJoin plain);

    Set<StoreId> tablesBeneath(Atom atom);

    /** Those of the view that is being laid out. */
    LiveOrders liveOrders();
}
