package dev.shunt.engine.build;

/** Holds bytes until it is closed. Safe from any thread. */
public interface SpillFile extends AutoCloseable {
    /** Returns where the bytes start. */
    long append(byte[] bytes);

    byte[] read(long start, int length);

    @Override
    void close();
}
