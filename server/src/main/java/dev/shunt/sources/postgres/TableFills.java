package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.FillPace;
import dev.shunt.sources.sink.Sink;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/** The tables of one run that are being filled, one after another. */
final class TableFills implements AutoCloseable {
    private final SequencedMap<Long, TableFill> byOid = new LinkedHashMap<>();
    private final FillPace pace;

    interface Commit {
        void at(Position position) throws SQLException;
    }

    TableFills(FillPace pace) {
        this.pace = pace;
    }

    void open(Server server, Sink sink, List<Origin> origins, Position position) throws SQLException {
        for (Origin origin : origins) {
            Optional<Fill> start = position.copyOf(origin.target()).fill();
            if (start.isPresent()) {
                byOid.put(origin.oid(), new TableFill(server, sink, origin, start.get()));
            }
        }
    }

    boolean isDue() {
        return !byOid.isEmpty() && !pace.isResting();
    }

    Optional<TableFill> of(long oid) {
        return byOid.isEmpty() ? Optional.empty() : Optional.ofNullable(byOid.get(oid));
    }

    String describe() {
        return byOid.isEmpty() ? "" : byOid.firstEntry().getValue().describe();
    }

    /** Takes a {@link TableFill#step}. True if that has given the sink rows. */
    boolean step(Position position, long appliedUpTo, boolean isStreamIdle, Commit commit) throws SQLException {
        long start = System.nanoTime();
        TableFill first = byOid.firstEntry().getValue();
        Optional<Position> next = first.step(position, appliedUpTo, isStreamIdle);
        if (first.isDone()) {
            byOid.pollFirstEntry().getValue().close();
        }
        if (next.isPresent()) {
            commit.at(next.get());
        }
        pace.workedOn(first.target(), start);
        return next.isPresent();
    }

    @Override
    public void close() throws SQLException {
        for (TableFill fill : byOid.values()) {
            fill.close();
        }
    }
}
