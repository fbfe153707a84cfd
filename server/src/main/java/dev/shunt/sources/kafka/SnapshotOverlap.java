package dev.shunt.sources.kafka;

import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.Uuid;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;

/**
 * The transactions that committed while PostgreSQL's connector took a snapshot. On a slot that it had not just created, it read each
 * table at another moment, and sends them although some tables have them. No record tells whether it did, so none is committed here
 * without the rest. Repeating them all leaves a table with a key right, but one without a key would have some rows twice.
 */
final class SnapshotOverlap implements AutoCloseable {
    private static final byte[] PRESENT = {1};

    private final Sink sink;
    private Optional<SnapshotReport.Span> snapshot = Optional.empty();
    /** By the origin's clock, if a row has told that. */
    private long endMillis;

    private Optional<ScratchMap> keylessRows = Optional.empty();

    SnapshotOverlap(Sink sink) {
        this.sink = sink;
    }

    void open(SnapshotReport.Span span) {
        close();
        snapshot = Optional.of(span);
        endMillis = span.toMillis();
    }

    boolean isOpen() {
        return snapshot.isPresent();
    }

    /** A row bears the origin's time at the snapshot's beginning, so the two clocks need not agree. */
    void noteRow(Change change, Target table, Object[] row) {
        snapshot.ifPresent(span -> endMillis = change.writtenMillis() + span.toMillis() - span.fromMillis());
        if (isOpen() && table.hasRowId()) {
            keylessRows = keylessRows.or(() -> Optional.of(sink.scratchMap()));
            keylessRows.orElseThrow().put(digest(table, row), PRESENT);
        }
    }

    /** Whether this creation, in a table without a key, may be of a row that the snapshot has. */
    boolean mayRepeat(Change creation, Target table, Object[] row) {
        return creation.writtenMillis() <= endMillis
                && keylessRows.map(rows -> rows.get(digest(table, row))).isPresent();
    }

    void pass(Ends.End end) {
        if (end.committedMillis() > endMillis) {
            close();
        }
    }

    @Override
    public void close() {
        snapshot = Optional.empty();
        keylessRows.ifPresent(ScratchMap::close);
        keylessRows = Optional.empty();
    }

    private static byte[] digest(Target table, Object[] row) {
        Object[] values = row.clone();
        values[row.length - 1] = new Uuid(0, table.id());
        return UUID.nameUUIDFromBytes(table.upsert(values).row()).toString().getBytes(StandardCharsets.UTF_8);
    }
}
