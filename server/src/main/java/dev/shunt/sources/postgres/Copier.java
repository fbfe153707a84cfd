package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.postgres.Position.Copy;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.ReplicationSlotInfo;

/**
 * Copies tables from a snapshot whose place in the server's log is known. The stream then skips, for each
 * table, just the transactions that its own copy holds.
 *
 * <p>The whole copy is left in one open transaction, which the stream commits once it has brought the other tables to the same place.
 * So readers see the old rows and then the new, and never a part.
 */
final class Copier {
    private static final int ROWS_BETWEEN_REPORTS = 10_000;

    private final Server server;
    private final Sink sink;
    private final RejectedRows rejected;
    private Position position;
    private boolean replaces;

    Copier(Server server, Sink sink, RejectedRows rejected, Position position) {
        this.server = server;
        this.sink = sink;
        this.rejected = rejected;
        this.position = position;
    }

    /** Gives the position after the copy, which is not committed yet. */
    Position copyUnfinished(List<Origin> origins) throws SQLException {
        List<Origin> unfinished = origins.stream()
                .filter(origin -> position.copyOf(origin.target()).lsn().isEmpty())
                .toList();
        if (unfinished.isEmpty()) {
            return position;
        }
        replaces = unfinished.stream()
                .map(Origin::target)
                .anyMatch(table -> position.copyOf(table).wasFollowed() || sink.holdsRows(table));
        sink.commit(position);
        sink.report(State.COPYING, "waiting for the server's open transactions to end", Optional.empty());
        try (Connection connection = server.connectToCopy()) {
            MessageLimit.impose(connection, sink.maxRecordBytes());
            long lsn = beginSnapshot(connection);
            reconnectIfDropped();
            Map<Origin, Coverage> coverages = lock(unfinished, connection);
            for (Origin origin : unfinished) {
                if (replaces) {
                    sink.replace(origin.target());
                    rejected.clear(origin.target());
                }
                copy(origin, connection, lsn);
                position = position.with(origin.target(), Copy.of(origin, lsn, coverages.get(origin)));
            }
        }
        reconnectIfDropped();
        return position;
    }

    private void reconnectIfDropped() throws SQLException {
        if (server.reconnectIfDropped()) {
            // Another server may have taken the address meanwhile.
            position = position.on(Timeline.continuing(position, server));
        }
    }

    /** Only making a slot gives a snapshot together with its exact place. This slot goes with its connection. */
    private long beginSnapshot(Connection connection) throws SQLException {
        try (Connection replication = server.connectToReplicate();
                Statement statement = connection.createStatement()) {
            ReplicationSlotInfo slot = replication
                    .unwrap(PGConnection.class)
                    .getReplicationAPI()
                    .createReplicationSlot()
                    .logical()
                    .withSlotName("shunt_copy_%08x"
                            .formatted(ThreadLocalRandom.current().nextInt()))
                    .withOutputPlugin(Slot.PLUGIN)
                    .withTemporaryOption()
                    .make();
            connection.setAutoCommit(false);
            statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            statement.execute("SET TRANSACTION SNAPSHOT '" + slot.getSnapshotName() + "'");
            return slot.getConsistentPoint().asLong();
        }
    }

    /**
     * A snapshot sees no rows in a table that was truncated or rewritten after it. So all are locked, and must then be as
     * the snapshot has them. To lock them first would stall a transaction that the making of the slot waits for.
     */
    private Map<Origin, Coverage> lock(List<Origin> origins, Connection connection) throws SQLException {
        for (Origin origin : origins) {
            // LOCK TABLE would need the right to read every column.
            try (Statement statement = connection.createStatement()) {
                statement.execute(origin.select() + " LIMIT 0");
            }
        }
        var snapshot = new OriginCatalog(connection, server.publication());
        var coverages = new HashMap<Origin, Coverage>();
        for (Origin origin : origins) {
            Coverage found = origin.coverage();
            Coverage.Reading now = origin.read(server.catalog(), found);
            if (found.gapBefore(now).isPresent()
                    || !found.hasSameStructureAs(now, origin.key())
                    || !found.columns().equals(now.coverage().columns())
                    || !origin.read(snapshot, found).coverage().equals(now.coverage())) {
                throw Halt.restarting(origin.name() + " was altered as its copy began");
            }
            coverages.put(origin, now.coverage());
        }
        return coverages;
    }

    /** COPY comes a row at a time. A cursor fetches a number of rows at once, and wide ones would exhaust the heap. */
    private void copy(Origin origin, Connection connection, long lsn) throws SQLException {
        Target target = origin.target();
        var layout = new RowLayout(origin, origin.columns());
        Set<String> largeColumns = origin.largeColumns(connection);
        CopyOut lines =
                connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + origin.select() + ") TO STDOUT");
        long count = 0;
        for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
            count++;
            Tuple tuple = Tuple.ofCopyLine(line, origin.columns().size());
            try {
                sink.add(target.upsert(layout.row(tuple)));
            } catch (Unreadable why) {
                String place = "row %d of the copy of %s at %s".formatted(count, target.name(), Server.show(lsn));
                sink.reject(target, place, layout.describe("copy", tuple), why);
                if (replaces
                        && !sink.keep(
                                target, () -> layout.key(tuple), old -> layout.differsIn(largeColumns, tuple, old))) {
                    rejected.add(target, () -> layout.key(tuple), layout.blame(tuple, new BitSet()));
                }
            }
            if (count % ROWS_BETWEEN_REPORTS == 0) {
                sink.report(
                        State.COPYING,
                        String.format(Locale.ROOT, "%,d rows of %s", count, target.name()),
                        Optional.empty());
            }
        }
    }
}
