package dev.shunt.engine.store;

import dev.shunt.value.ByteWriter;

/** Takes the partial aggregates of single rows, already packed. */
public interface PartialSink {
    /** {@code partial} holds an entry's key, and after it what {@link PartialAggregate#writeTo} would write. */
    void add(ByteWriter partial, int keyLength);
}
