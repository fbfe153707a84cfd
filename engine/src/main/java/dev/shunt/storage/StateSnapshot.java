package dev.shunt.storage;

/**
 * A shard at the end of one epoch. Any threads may read it, also after its state is closed. Once it is closed, or its
 * replica is replaced, reads throw an exception.
 */
public interface StateSnapshot extends StateReader, AutoCloseable {
    @Override
    void close();
}
