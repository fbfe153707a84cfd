package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.trace.Trace;
import java.util.Map;

/** Lets a test overwhelm a store without the millions of rows that it would really take. */
public interface ExtraWork {
    ExtraWork NONE = (_, _) -> false;

    /** Whether applying these additions, by the name of their part, counts as more than any {@link WorkLimit} but none allows. */
    boolean overwhelms(StoreId store, Map<String, Trace> additions);
}
