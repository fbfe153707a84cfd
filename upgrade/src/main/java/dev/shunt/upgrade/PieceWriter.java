package dev.shunt.upgrade;

import dev.shunt.database.Counts;
import dev.shunt.database.Database;
import dev.shunt.database.Load;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.upgrade.released.CommittedTail.RowWrite;
import java.util.List;
import java.util.Optional;

/**
 * Writes a stream of old rows as a series of loads. Each moves the stream's source offset, so a writer that was given up for
 * lost can commit nothing once another has. A stream that is broken off is written again from its start.
 */
final class PieceWriter implements AutoCloseable {
    /** The text of the offset once all of a stream has been committed. */
    static final String DONE = "done";

    static final String TAIL = "tail";

    /** Few enough that the loads of many shards are computed together. */
    private static final int MOST_ROWS = 100_000;

    private static final int MOST_BYTES = 16 << 20;

    /** Another writer has the stream, or too many of the nodes that had a load's files are down. */
    static final class NotCommitted extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotCommitted(String message) {
            super(message);
        }
    }

    private final Database database;
    private final List<Catalog.Writable> tables;
    private final String stream;
    private long version;
    private Optional<Load> load = Optional.empty();
    private int rows;
    private long bytes;

    PieceWriter(Database database, List<Catalog.Writable> tables, String stream, long version) {
        this.database = database;
        this.tables = tables;
        this.stream = stream;
        this.version = version;
    }

    static String streamOf(int shard) {
        return "shard " + shard;
    }

    void add(RowWrite row) {
        if (rows >= MOST_ROWS || bytes >= MOST_BYTES) {
            commit("begun");
        }
        if (load.isEmpty()) {
            load = Optional.of(database.beginLoad(_ -> {}));
        }
        load.get().add(new RowChange(new StoreId(row.table()), row.key(), row.row()));
        rows++;
        bytes += row.key().length + row.row().length;
    }

    void finish() {
        commit(DONE);
    }

    private void commit(String text) {
        Optional<SourceOffset> offset = Optional.of(new SourceOffset(stream, ++version, text));
        Database.Outcome outcome = load.isPresent()
                ? load.get().commit(tables, offset, Counts.NONE)
                : database.commit(new Write(List.of(), List.of(), List.of(), offset));
        close();
        if (!(outcome instanceof Database.Outcome.Committed)) {
            throw new NotCommitted("a piece of %s was not committed: %s".formatted(stream, outcome));
        }
    }

    @Override
    public void close() {
        load.ifPresent(Load::close);
        load = Optional.empty();
        rows = 0;
        bytes = 0;
    }
}
