package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares each table's {@link Coverage} with the server's catalog, before the stream's transactions are committed. If the
 * catalog is unchanged after they became visible there, nothing unannounced lies among them.
 *
 * <p>The catalog is ahead of the stream, and may show a TRUNCATE or a partition that the stream has yet to bring. Such a reading
 * is judged when the stream has reached its place, and nothing is committed until then.
 */
final class GapWatch {
    private static final int TRUNCATIONS_KEPT = 16;
    private static final int MOST_READINGS = 50;
    /** How far a subtransaction is taken to be from its parent, for a known partition. Very old numbers would seem later. */
    private static final long SUBTRANSACTION_SPAN = 1 << 20;
    /** How many times as long as a look has taken the server is then left alone, unless a commit is due. */
    private static final int REST = 3;

    private record Readings(Map<Origin, Coverage.Reading> tables, long lsn) {}

    private record Written(long table, long partition, long transaction) {}

    private record Layout(long table, List<String> columns) {}

    private final Server server;
    private final List<Origin> origins;
    /** By table, the last transactions in which the stream has truncated it. */
    private final Map<Long, Deque<Long>> truncations = new HashMap<>();
    /** The partitions that the stream has named since the last look. */
    private final Set<Written> written = new HashSet<>();

    /** The names under which the stream has brought each table's rows since the last look. */
    private final Set<Layout> layouts = new HashSet<>();
    /** By table, the numbers that its columns had when this run first saw them. The stream may still bring dropped ones. */
    private final Map<Long, Map<String, Integer>> formerColumns = new HashMap<>();

    private Optional<Readings> waiting = Optional.empty();
    private Optional<VisibleTransactions> visible = Optional.empty();
    /** Whether the stream may have brought a transaction that the last look could not see. */
    private boolean isOutdated;

    private long checkedUpTo = -1;
    private long restsUntil = System.nanoTime();

    GapWatch(Server server, List<Origin> origins) {
        this.server = server;
        this.origins = origins;
        for (Origin origin : origins) {
            truncations.put(origin.oid(), new ArrayDeque<>());
        }
    }

    /** False while the catalog would not show what this transaction has done to it. The stream must then wait before it. */
    boolean admits(long transaction) throws SQLException {
        if (visible.isPresent() && visible.get().contains(transaction)) {
            return true;
        }
        visible = Optional.of(VisibleTransactions.now(server));
        isOutdated = true;
        return visible.get().contains(transaction);
    }

    void truncated(long table, long transaction) {
        Deque<Long> last = truncations.get(table);
        last.addLast(transaction);
        if (last.size() > TRUNCATIONS_KEPT) {
            last.removeFirst();
        }
    }

    /** The partition may be gone by the next look, and then only this tells that its rows came here. */
    void written(long table, long partition, long transaction) {
        written.add(new Written(table, partition, transaction));
    }

    /** Columns may have had each other's names for a while, and then only this tells of it. */
    void described(long table, List<String> columns) {
        layouts.add(new Layout(table, columns));
    }

    /** The place at which the stream must next be reviewed, if a reading waits for it. */
    Optional<Long> awaited() {
        return waiting.map(Readings::lsn);
    }

    boolean isRested() {
        return System.nanoTime() - restsUntil >= 0;
    }

    /**
     * Gives the position with any gaps, any new partitions and any need for another copy noted in it. Empty if that
     * cannot be told before the stream has reached the place that is {@link #awaited}.
     */
    Optional<Position> review(Position position) throws SQLException {
        if (isOutdated && awaited().filter(lsn -> lsn <= position.lsn()).isPresent()) {
            // On a busy server every reading misses some commit before its place. It holds if that has changed nothing.
            Map<Origin, Coverage.Reading> now = read(position);
            waiting = waiting.filter(readings -> readings.tables.equals(now));
            isOutdated = waiting.isEmpty();
        }
        if (waiting.isEmpty()) {
            // At the end of the log it looks again: a change that sends nothing may have become visible since.
            if (position.lsn() < checkedUpTo && !isOutdated && written.isEmpty() && layouts.isEmpty()) {
                return Optional.of(position);
            }
            isOutdated = false;
            long start = System.nanoTime();
            long end = server.endOfLog();
            Map<Origin, Coverage.Reading> tables = read(position);
            restsUntil = System.nanoTime() + REST * (System.nanoTime() - start);
            // A table that stands just where it was copied is right, whatever has happened since.
            List<Origin> moved = origins.stream()
                    .filter(origin -> position.copyOf(origin.target()).lsn().orElseThrow() < position.lsn())
                    .toList();
            if (moved.stream().noneMatch(origin -> isAheadOfStream(position, origin, tables.get(origin)))) {
                return Optional.of(judge(position, moved, new Readings(tables, end)));
            }
            waiting = Optional.of(locate(tables, position));
        }
        Readings readings = waiting.orElseThrow();
        return readings.lsn <= position.lsn() ? Optional.of(judge(position, origins, readings)) : Optional.empty();
    }

    /** A partition that is noted early would not seem new. */
    private boolean isAheadOfStream(Position position, Origin origin, Coverage.Reading reading) {
        Set<Long> partitions =
                position.copyOf(origin.target()).coverage().attachments().keySet();
        return !hasSameFiles(position, origin, reading)
                || !partitions.containsAll(reading.coverage().attachments().keySet());
    }

    /** Finds a place at which a reading is true: one between two that are equal. */
    private Readings locate(Map<Origin, Coverage.Reading> first, Position position) throws SQLException {
        Map<Origin, Coverage.Reading> before = first;
        for (int readings = 1; readings < MOST_READINGS; readings++) {
            long end = server.endOfUnwrittenLog();
            visible = Optional.of(VisibleTransactions.now(server));
            Map<Origin, Coverage.Reading> after = read(position);
            if (after.equals(before)) {
                return new Readings(after, end);
            }
            before = after;
        }
        throw Halt.retrying("the server's tables are truncated or altered faster than its catalog can be read");
    }

    private Map<Origin, Coverage.Reading> read(Position position) throws SQLException {
        var tables = new HashMap<Origin, Coverage.Reading>();
        for (Origin origin : origins) {
            tables.put(
                    origin,
                    origin.read(
                            server.catalog(), position.copyOf(origin.target()).coverage()));
        }
        return tables;
    }

    private Position judge(Position position, List<Origin> judged, Readings readings) {
        Position next = position;
        for (Origin origin : judged) {
            Coverage.Reading reading = readings.tables.get(origin);
            Coverage earlier = position.copyOf(origin.target()).coverage();
            boolean sameRows = hasSameFiles(position, origin, reading)
                    && keptItsNames(origin, earlier, reading.coverage())
                    && written.stream()
                            .filter(write -> write.table == origin.oid())
                            .allMatch(write -> isKept(write, earlier, reading));
            next = next.with(
                    origin.target(), position.copyOf(origin.target()).after(reading, readings.lsn, sameRows, origin));
        }
        written.clear();
        layouts.clear();
        waiting = Optional.empty();
        checkedUpTo = judged.equals(origins) ? readings.lsn : checkedUpTo;
        return next;
    }

    /** The stream has the columns in the order of their numbers. False if it had a name that neither look has, or another order. */
    private boolean keptItsNames(Origin origin, Coverage earlier, Coverage later) {
        Map<String, Integer> former = formerColumns.computeIfAbsent(origin.oid(), _ -> new HashMap<>());
        earlier.columns().forEach(former::putIfAbsent);
        return layouts.stream()
                .filter(layout -> layout.table == origin.oid())
                .allMatch(layout -> isInOrder(layout.columns, later.columns(), former)
                        || isInOrder(layout.columns, former, later.columns()));
    }

    private static boolean isInOrder(List<String> columns, Map<String, Integer> numbers, Map<String, Integer> others) {
        int last = 0;
        for (String column : columns) {
            int number = numbers.getOrDefault(column, others.getOrDefault(column, 0));
            if (number <= last) {
                return false;
            }
            last = number;
        }
        return true;
    }

    /**
     * False if the partition is gone, or if the transaction that wrote it may have made its file too: that one can truncate
     * it and keep the file. Its subtransactions have later numbers, which wrap around.
     */
    private boolean isKept(Written write, Coverage earlier, Coverage.Reading reading) {
        Long attached = reading.coverage().attachments().get(write.partition);
        long span = earlier.attachments().containsKey(write.partition) ? SUBTRANSACTION_SPAN : Integer.MAX_VALUE;
        return attached != null
                && !truncations.get(write.table).contains(write.transaction)
                && Integer.toUnsignedLong((int) (attached - write.transaction)) > span;
    }

    private boolean hasSameFiles(Position position, Origin origin, Coverage.Reading reading) {
        return position.copyOf(origin.target()).coverage().hasSameFilesAs(reading, truncations.get(origin.oid()));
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
