package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.postgres.Position.Copy;
import dev.shunt.sources.sink.ChangedTable;
import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.FillPace;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** One run of a PostgreSQL source: takes over the slot, copies the tables that have no whole copy, and streams. */
public final class PostgresReader {
    private PostgresReader() {}

    /** Ends only by throwing. */
    public static void run(SourceSpec.Postgres spec, Sink sink, FillPace pace) {
        Optional<StopAhead> stop = Optional.empty();
        while (true) {
            try {
                read(spec, sink, pace, stop);
            } catch (StopAhead found) {
                sink.rollBack();
                stop = Optional.of(found);
            }
        }
    }

    private static void read(SourceSpec.Postgres spec, Sink sink, FillPace pace, Optional<StopAhead> stop) {
        Position position = sink.record().positionAs(Position.class).orElseGet(() -> Position.first(sink.name()));
        try (var server = new Server(spec);
                var rejected = new RejectedRows(sink);
                var fills = new TableFills(pace)) {
            server.requireNotToBeAwaited();
            position = position.on(Timeline.continuing(position, server))
                    .printingBytesAs(server.fixByteaOutput(position.byteaOutput()));
            var origins = new ArrayList<Origin>();
            for (Map.Entry<String, String> table :
                    new TreeMap<>(sink.record().spec().tables()).entrySet()) {
                Target target = sink.target(table.getKey());
                Copy copy = position.copyOf(target);
                if (copy != null && copy.lsn().isPresent()) {
                    Origin.requireNotDropped(server, table.getValue(), copy.oid());
                }
                origins.add(Origin.find(server, table.getValue(), target));
            }
            requireDistinct(origins);
            position = adopt(origins, position, sink, server);
            GapWatch.requireNone(position, origins);
            // The slot's name is in the log before the slot exists, so that no crash can leave one behind unknown.
            sink.commit(position);
            long confirmed = new Slot(server, position.slot()).takeOver(position);
            position = ResumeCheck.ofSlot(position, confirmed);
            var copier = new Copier(
                    server,
                    sink,
                    rejected,
                    position.isReachedFrom(confirmed) ? position : position.at(confirmed, Optional.empty()));
            boolean copies = position.isBroken();
            position = copier.copyUnfinished(origins);

            fills.open(server, sink, origins, position);
            var gaps = new GapWatch(server, origins);
            var changes = new Changes(
                    sink, rejected, position, origins, gaps, fills, confirmed, copies ? position.furthestLsn() : 0);
            new ChangeStream(server, sink, position, origins, changes, gaps, fills, stop).follow(confirmed);
        } catch (SQLException e) {
            throw haltFor(e);
        }
    }

    /** Whether the log has all the rows of the table with this {@link Target#id}. */
    public static boolean hasCopied(SourceRecord record, int table) {
        return record.positionAs(Position.class)
                .map(position -> position.tables().get(table))
                .filter(copy -> copy.lsn().isPresent()
                        && copy.fill().filter(Fill::bringsRows).isEmpty())
                .isPresent();
    }

    /** Whether its copied tables are all as the server had them at one place of its log, which may lie beyond the stream's. */
    public static boolean standsAtOnePlace(SourceRecord record) {
        return record.positionAs(Position.class)
                .filter(position -> position.tables().values().stream()
                                .flatMap(copy -> copy.lsn().stream())
                                .map(lsn -> Math.max(lsn, position.lsn()))
                                .distinct()
                                .count()
                        == 1)
                .isPresent();
    }

    /**
     * For a table that has been copied under another key. The stream goes on only if that has been unique on the server ever since the
     * position, or two rows could become one, and if its columns here tell the server's values apart. A fill goes by ranges of the old key. Otherwise the table is copied from the server.
     */
    public static SourceRecord withNewKey(ChangedTable table, SourceRecord record) {
        Optional<Position> position = record.positionAs(Position.class);
        Copy copy = position.map(found -> found.tables().get(table.newId())).orElse(null);
        if (copy == null) {
            return record;
        }
        boolean isUnique = table.hasSameKeyColumns()
                || (copy.coverage().uniqueKeysOn(table.newKeyAtOrigin(record)).values().stream()
                                .flatMap(key -> key.since().stream())
                                .anyMatch(since -> since <= position.get().lsn())
                        && table.exactNewKeyColumns(record)
                                .filter(types -> types.entrySet().stream()
                                        .allMatch(column ->
                                                copy.coverage().isToldApartBy(column.getValue(), column.getKey())))
                                .isPresent());
        return copy.gap().isPresent() || (isUnique && copy.fill().isEmpty())
                ? record
                : record.translate(Position.class, found -> found.with(table.newId(), copy.unfinished()));
    }

    /** Says which column the server lacks, if it can be asked. {@code tables} are by their names there. */
    public static Optional<String> findLackingColumn(SourceSpec.Postgres spec, Map<String, ColumnMatcher> tables) {
        try (var server = new Server(spec)) {
            try {
                for (Map.Entry<String, ColumnMatcher> table : tables.entrySet()) {
                    Origin.requireColumns(server, table.getKey(), table.getValue());
                }
            } catch (Halt lacking) {
                return Optional.of(lacking.getMessage());
            }
        } catch (SQLException | Halt _) {
            // The source will say why it cannot ask, and looks at the columns once it can.
        }
        return Optional.empty();
    }

    /** Says why a run would stop before it copies these tables, if the server can be asked. */
    public static Optional<String> findObstacle(SourceSpec spec, List<Catalog.Writable> tables) {
        try (var server = new Server(spec.postgres().orElseThrow())) {
            for (Catalog.Writable table : tables) {
                var _ = Origin.find(server, spec.tables().get(table.definition().name()), new Target(table, spec));
            }
            return Optional.empty();
        } catch (SQLException e) {
            return Optional.of(haltFor(e))
                    .filter(halt -> halt.state() == State.STOPPED)
                    .map(Halt::getMessage);
        } catch (Halt halt) {
            return Optional.of(halt.getMessage()).filter(_ -> halt.state() == State.STOPPED);
        }
    }

    private static Halt haltFor(SQLException trouble) {
        String why = "PostgreSQL: " + trouble.getMessage();
        return Connections.mayPass(trouble) ? Halt.retrying(why) : Halt.stopped(why);
    }

    /** Drops the slot of a position that has been given up, and says how that went. */
    public static Optional<String> release(SourceSpec.Postgres spec, SourceRecord record) {
        return record.positionAs(Position.class).map(Position::slot).map(slot -> {
            try (var server = new Server(spec)) {
                new Slot(server, slot).drop();
                return "Dropped slot %s.".formatted(slot);
            } catch (SQLException | Halt e) {
                return "Drop slot %s yourself, or the server keeps its log for ever: %s"
                        .formatted(slot, e.getMessage());
            }
        });
    }

    /** Only the server can tell that two names are of one table. */
    private static void requireDistinct(List<Origin> origins) {
        var byOid = new HashMap<Long, Origin>();
        for (Origin origin : origins) {
            Origin same = byOid.put(origin.oid(), origin);
            if (same != null) {
                throw Halt.stopped("%s and %s are one table on the server; follow it once, and make %s a view"
                        .formatted(same.name(), origin.name(), origin.target().name()));
            }
        }
    }

    /** A copy replaces a table's rows, so one that others have written is taken only on request. */
    private static Position adopt(List<Origin> origins, Position position, Sink sink, Server server)
            throws SQLException {
        var tables = new TreeMap<Integer, Copy>();
        var added = new ArrayList<Origin>();
        for (Origin origin : origins) {
            Copy copy = position.copyOf(origin.target());
            if (copy == null && !sink.record().wasResetFor(origin.target()) && sink.holdsRows(origin.target())) {
                throw Halt.stopped("table %s already holds rows; delete them, or run shunt reset-source to replace them"
                        .formatted(origin.target().name()));
            } else if (copy == null) {
                added.add(origin);
            } else {
                tables.put(origin.target().id(), keep(copy, origin, sink, server));
            }
        }
        // The stream of the other tables need not wait for an empty one.
        boolean isStreaming = !tables.isEmpty() && !position.withTables(tables).isBroken();
        for (Origin origin : added) {
            Copy copy = Copy.UNFINISHED;
            if (isStreaming) {
                long from = server.endOfUnwrittenLog();
                copy = Copy.of(origin, from, origin.coverage()).with(Optional.of(Fill.of(List.of(), from)));
            }
            tables.put(origin.target().id(), copy);
        }
        return position.withTables(tables);
    }

    /**
     * The stream brings only rows that change, so a column that has been added here needs another copy, unless it is still hidden. One
     * that had rounded values and has been widened, or has had an edit that is not proven, is read again beside the stream. That deletes
     * no row, so it takes a copy if the column is in the key, or if a copy would mend other rows too.
     */
    private static Copy keep(Copy copy, Origin origin, Sink sink, Server server) throws SQLException {
        if (sink.record().inexactColumns().isEmpty()) {
            origin.target().assumeRounded();
        }
        if (copy.gap().isPresent()) {
            return copy;
        } else if (copy.oid() == origin.oid()
                && !copy.lacksWhatIsInSight()
                && lacksOnlyHiddenColumns(copy, origin)
                && sink.beginFill(origin.target())) {
            List<Integer> slots = origin.target().hiddenSlots();
            Optional<Fill> begun = copy.fill()
                    .filter(fill -> fill.slots().equals(slots) && copy.columns().equals(origin.columns()));
            return begun.isPresent()
                    ? copy
                    : copy.widenedTo(origin).with(Optional.of(Fill.of(slots, server.endOfUnwrittenLog())));
        }
        if (copy.oid() != origin.oid()
                || !copy.columns().containsAll(origin.columns())
                || !sink.addedColumns(origin.target()).isEmpty()) {
            return copy.unfinished();
        }
        Copy kept = copy.withColumns(origin.columns()).with(copy.fill().filter(Fill::isMissedByReaders));
        return sink.widenedColumns(origin.target()).isEmpty() ? kept : afterWidening(kept, origin, sink);
    }

    private static Copy afterWidening(Copy copy, Origin origin, Sink sink) {
        Target target = origin.target();
        if (sink.hasUnprovenKey(target)
                || sink.hasStaleRows(target)
                || sink.inheritedRows(target).isPresent()
                || copy.fill().filter(Fill::bringsRows).isPresent()) {
            return copy.unfinished();
        }
        var rounded = new TreeSet<>(copy.fill().flatMap(Fill::rounded).orElse(List.of()));
        rounded.addAll(origin.match()
                .fields(sink.widenedColumns(target).stream()
                        .map(target.columnNames()::indexOf)
                        .toList()));
        return copy.with(Optional.of(Fill.ofRounded(List.copyOf(rounded))));
    }

    private static boolean lacksOnlyHiddenColumns(Copy copy, Origin origin) {
        List<String> hidden = origin.match().fields(origin.target().hiddenColumns());
        return origin.columns().stream().allMatch(column -> copy.columns().contains(column) || hidden.contains(column));
    }
}
