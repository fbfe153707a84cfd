package dev.shunt.engine.store;

import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Batch;

/** A compiled input: it adds a source's changes to the partial aggregates of a store. */
public interface CompiledInput {
    /** {@code scratch} is any buffer that the calling thread has to spare. */
    void add(Change change, KeyMap<PartialAggregate> partials, ByteWriter scratch);

    /** Gives the partial aggregate of each row that {@code projection}, which is of the same input, makes of a batch. */
    void add(Batch rows, BatchProjection projection, PartialSink sink);
}
