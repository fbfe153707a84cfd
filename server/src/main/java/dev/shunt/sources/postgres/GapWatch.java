package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares each table's {@link Coverage} with the server's catalog. The catalog is ahead of the stream, and may show a
 * TRUNCATE that the stream has yet to bring, so a reading is judged only when the stream has reached its place.
 */
final class GapWatch {
    private record Readings(Map<Origin, Coverage.Reading> tables, long lsn) {}

    private final Server server;
    private final List<Origin> origins;
    private Optional<Readings> waiting = Optional.empty();

    GapWatch(Server server, List<Origin> origins) {
        this.server = server;
        this.origins = origins;
    }

    /** Gives the position with any gaps, any new partitions and any need for another copy noted in it. */
    Position review(Position position) throws SQLException {
        Position next = position;
        if (waiting.isPresent() && waiting.get().lsn <= position.lsn()) {
            for (Origin origin : origins) {
                next = next.with(
                        origin.target(),
                        next.copyOf(origin.target()).after(waiting.get().tables.get(origin), origin.target()));
            }
            waiting = Optional.empty();
        }
        if (waiting.isEmpty()) {
            var tables = new HashMap<Origin, Coverage.Reading>();
            for (Origin origin : origins) {
                tables.put(origin, next.copyOf(origin.target()).coverage().read(server, origin.oid()));
            }
            waiting = Optional.of(new Readings(tables, server.endOfLog()));
        }
        return next;
    }

    Position truncated(Position position, List<Long> oids, long transaction) throws SQLException {
        Position next = position;
        for (Origin origin : origins) {
            Position.Copy copy = next.copyOf(origin.target());
            if (oids.contains(origin.oid())) {
                next = next.with(
                        origin.target(),
                        copy.covering(copy.coverage().afterTruncation(server, origin.oid(), transaction)));
                // It may have the files from before this.
                waiting = Optional.empty();
            }
        }
        return next;
    }

    /** A gap stays in the position, so the source stays stopped until the table is copied again. */
    static void requireNone(Position position, List<Origin> origins) {
        for (Origin origin : origins) {
            position.copyOf(origin.target()).gap().ifPresent(gap -> {
                throw Halt.stopped(
                        "%s may have missed changes, as on the server %s; shunt reset-source copies the tables again"
                                .formatted(origin.target().name(), gap));
            });
        }
    }
}
