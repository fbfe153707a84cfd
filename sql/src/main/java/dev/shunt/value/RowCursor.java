package dev.shunt.value;

/** Rows pulled one at a time, so that a large result is never held whole. */
public interface RowCursor extends AutoCloseable {
    /** The next row, or null after the last. */
    Object[] next();

    @Override
    void close();
}
