package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;

/** Lets a test overwhelm a store without the millions of rows that it would really take. */
public interface ExtraWork {
    ExtraWork NONE = _ -> false;

    /** Whether the rows that an epoch has sent to the store count as more than a {@link WorkLimit} allows. */
    boolean overwhelms(StoreId store);
}
