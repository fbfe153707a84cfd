package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;

/** In which order stores have their keys. */
interface KeyOrders {
    GroupKey keyOf(Atom.Group group);

    /** Whether a join on a range, which would otherwise have these sides, may have a span after its key. */
    boolean maySeek(Precedent.LiveJoin plain);

    /** Those of the view that is being laid out. */
    LiveOrders liveOrders();
}
