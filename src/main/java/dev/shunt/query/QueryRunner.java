package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.database.Snapshot;
import dev.shunt.value.RowCursor;
import java.util.List;

/** Runs queries. Safe from any thread. */
public final class QueryRunner {
    /** The caller closes the cursor, and then the snapshot. */
    public RowCursor run(Relation query, List<Object> parameters, Snapshot snapshot) {
        throw new UnsupportedOperationException();
    }
}
