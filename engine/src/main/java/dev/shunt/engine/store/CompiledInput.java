package dev.shunt.engine.store;

import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.value.ByteWriter;

/** A compiled input: it adds a source's changes to the partial aggregates of a store. */
public interface CompiledInput {
    /** {@code scratch} is any buffer that the calling thread has to spare. */
    void add(Change change, KeyMap<PartialAggregate> partials, ByteWriter scratch);
}
