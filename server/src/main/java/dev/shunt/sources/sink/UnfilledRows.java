package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;

/** The values of a table's new columns that are known, and have not been written yet. */
public interface UnfilledRows {
    /** The stream has written or deleted this row, with all its columns. */
    void forget(RowChange change);

    /** Puts them into a committed row. */
    Object[] complete(Object[] row);
}
