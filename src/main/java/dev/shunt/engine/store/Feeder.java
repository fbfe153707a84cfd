package dev.shunt.engine.store;

import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Batch;

/** A compiled feed: it adds a source's changes to the tallies of a store. */
public interface Feeder {
    /** {@code scratch} is any buffer that the calling thread has to spare. */
    void add(Change change, KeyMap<Tally> tallies, ByteWriter scratch);

    /** Gives the tally of each row that {@code projection}, which is of the same feed, makes of a batch. */
    void add(Batch rows, BatchProjection projection, TallySink sink);
}
