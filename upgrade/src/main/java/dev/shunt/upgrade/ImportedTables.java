package dev.shunt.upgrade;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.value.RowCursor;
import java.io.IOException;
import java.util.List;

/** The last check before a node deletes its old files. */
final class ImportedTables {
    private ImportedTables() {}

    /** Reads from each table through this node, as a client would, and throws if one does not answer. */
    static void readEach(Database database) throws IOException {
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, false)) {
            for (String table : snapshot.catalog().tables().keySet()) {
                Catalog.Readable readable = snapshot.catalog().relations().get(table);
                if (readable == null) {
                    throw new IOException(
                            "table %s cannot be read in the new cluster, so the old files stay".formatted(table));
                }
                for (Flow flow : readable.flows()) {
                    try (RowCursor rows = snapshot.scan(flow, List.of())) {
                        rows.next();
                    }
                }
            }
        }
    }
}
