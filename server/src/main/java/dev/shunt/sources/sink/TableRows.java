package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** One table's rows here, for a comparison with its origin's. */
public interface TableRows {
    /** Not the one that the reader writes through. */
    Target target();

    void forEach(Consumer<Object[]> action);

    /** Gives the rows that have the keys of these. */
    void find(List<Object[]> keyRows, Consumer<Object[]> action);

    StaleRows stale();

    KeyWatch watch(Collection<ByteBuffer> keys);

    ScratchMap scratchMap();
}
