package dev.shunt.load;

/** A set of the hashes of keys. They are first added, and then looked up. */
public interface KeyHashes extends AutoCloseable {
    void add(long hash);

    /** Ends the adding, and makes {@link #contains} work. */
    void sort();

    boolean contains(long hash);

    @Override
    void close();
}
