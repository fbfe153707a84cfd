package dev.shunt.sources.postgres;

import dev.shunt.dataflow.RowChange;
import dev.shunt.sources.sink.HiddenRows;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Writes all of a table's rows while its stream goes on, a range of keys at a time. A range is read ahead of the stream, and written
 * once that has passed the place of the reading, without the rows that it has changed meanwhile. Those that are left are then just as
 * they were read. The rows of an added table, and those that replace rounded ones, are kept back until it has them all.
 * See journal/filling-a-sources-column.md.
 */
final class TableFill implements AutoCloseable {
    private static final int RANGE_BYTES = 2 << 20;
    /** What a row takes in the heap beyond its bytes. */
    private static final int OVERHEAD_BYTES = 128;
    /** A quiet server takes a fifth of a second to name a place in its stream. */
    private static final int MOST_RANGES = 6;

    /** Rows that have been read, each as what lands it. */
    private final class Range {
        private final Map<Object, Runnable> rows = new LinkedHashMap<>();
        private Optional<Tuple> last = Optional.empty();
        private long bytes;
        private int sent;
        private long lsn;
        private Fill reaches = read;
        /** Those from before its reading, which are no longer ahead once it lands. */
        private Set<Object> settles = Set.of();

        /** Those for which it has no room are left to the next. */
        void add(Tuple tuple) {
            sent++;
            if (bytes < RANGE_BYTES) {
                last = Optional.of(tuple);
                take(tuple);
            }
        }

        private void take(Tuple tuple) {
            try {
                RowChange row = target.upsert(layout.row(tuple));
                rows.put(
                        ByteBuffer.wrap(row.key()),
                        () -> unrounded.ifPresentOrElse(kept -> kept.add(row), () -> sink.add(row)));
                bytes += row.key().length + row.row().length + OVERHEAD_BYTES;
            } catch (Unreadable why) {
                String place = "row %s of %s".formatted(ranges.keyOf(tuple, origin.columns()), target.name());
                String record = layout.describe("copy", tuple);
                rows.put(keyOf(() -> layout.key(tuple)), () -> {
                    sink.reject(target, place, record, why);
                    sink.markStale(target, () -> layout.key(tuple));
                });
                bytes += record.length() + OVERHEAD_BYTES;
            }
        }
    }

    private final Server server;
    private final Sink sink;
    private final Origin origin;
    private final Target target;
    private final RowLayout layout;
    private final KeyRanges ranges;
    /** The target's columns that it brings. */
    private final BitSet columns = new BitSet();

    /** False for a new column, and for a table that an earlier release has begun to fill in sight. */
    private final boolean isHidden;

    /** Present for {@link Fill#rounded}. The stream goes on writing the table in sight meanwhile. */
    private final Optional<HiddenRows> unrounded;

    private final Deque<Range> waiting = new ArrayDeque<>();
    /** A transaction from before this one may have written rows while the table was not yet published. */
    private Optional<String> firstSafeTransaction = Optional.empty();

    private Fill read;
    private Fill written;
    private int limit = 100;
    private boolean hasReadAll;
    /** The keys of the rows that have been given values from ahead of the stream, since the last range was read. */
    private Set<Object> ahead = new HashSet<>();

    /** Until a range has landed, any row may be one that an earlier run gave such values. */
    private boolean mayAllBeAhead = true;

    private boolean isDone;

    TableFill(Server server, Sink sink, Origin origin, Fill start) throws SQLException {
        this.server = server;
        this.sink = sink;
        this.origin = origin;
        target = origin.target();
        layout = new RowLayout(origin, origin.columns());
        read = start;
        written = start;
        isHidden = start.bringsRows() && start.after().isEmpty() && !sink.holdsRows(target);
        if (start.bringsRows()) {
            columns.set(0, target.columns().size());
            firstSafeTransaction = Optional.of(server.query("SELECT txid_snapshot_xmax(txid_current_snapshot())")
                    .getFirst()[0]);
        } else {
            start.rounded()
                    .map(this::columnsFrom)
                    .orElseGet(target::hiddenColumns)
                    .forEach(columns::set);
        }
        ranges = new KeyRanges(server, origin, sink.maxRecordBytes());
        if (isHidden) {
            sink.hide(target);
        }
        unrounded = start.rounded().map(_ -> new HiddenRows(target, sink::scratchMap));
    }

    private List<Integer> columnsFrom(List<String> onServer) {
        return IntStream.range(0, target.columns().size())
                .filter(column -> origin.match().field(column) != null
                        && onServer.contains(origin.match().field(column)))
                .boxed()
                .toList();
    }

    Target target() {
        return target;
    }

    boolean isDone() {
        return isDone;
    }

    String describe() {
        return String.format(Locale.ROOT, "; %,d rows of %s filled", written.rows(), target.name());
    }

    /** Reads a range or gives one to the sink. It then gives the position with that, which is to be committed. */
    Optional<Position> step(Position position, long appliedUpTo, boolean isStreamIdle) throws SQLException {
        if (!waiting.isEmpty() && waiting.getFirst().lsn <= appliedUpTo) {
            Optional<Fill> left = land(waiting.removeFirst());
            // Hidden rows go with the run, so the next must read their ranges again.
            return Optional.of(
                    (isHidden || unrounded.isPresent()) && !isDone
                            ? position
                            : position.with(target, position.copyOf(target).with(left)));
        }
        boolean isDue = waiting.isEmpty() || (isStreamIdle && !hasReadAll && waiting.size() < MOST_RANGES);
        if (isDue && appliedUpTo >= read.from() && haveEarlierTransactionsEnded()) {
            readRange();
        }
        return Optional.empty();
    }

    private Optional<Fill> land(Range range) {
        range.rows.values().forEach(Runnable::run);
        written = range.reaches;
        mayAllBeAhead = false;
        isDone = hasReadAll && waiting.isEmpty() && ahead.isEmpty();
        if (isDone) {
            sink.endFill(target);
            unrounded.ifPresent(kept -> kept.forEach(sink::add));
        }
        if (isDone && isHidden) {
            sink.reveal(target);
        }
        sink.endTransaction();
        return Optional.of(written).filter(_ -> !isDone);
    }

    private boolean haveEarlierTransactionsEnded() throws SQLException {
        String sql = "SELECT txid_snapshot_xmin(txid_current_snapshot()) >= ?::bigint";
        if (firstSafeTransaction.isPresent()
                && server.query(sql, firstSafeTransaction.get()).getFirst()[0].equals("t")) {
            firstSafeTransaction = Optional.empty();
        }
        return firstSafeTransaction.isEmpty();
    }

    /** After the last, an empty one marks the place that the stream must reach. */
    private void readRange() throws SQLException {
        var range = new Range();
        if (!hasReadAll) {
            if (!ranges.scan(read.after(), limit, range::add)) {
                return;
            }
            hasReadAll = range.sent < limit && range.sent == range.rows.size();
            limit = Math.clamp(range.rows.size() * (long) RANGE_BYTES / (range.bytes + 1), 1, 4 * limit);
            List<String> after =
                    range.last.map(row -> ranges.keyOf(row, origin.columns())).orElse(read.after());
            read = read.upTo(after, range.rows.size());
        }
        range.reaches = read;
        range.lsn = server.endOfUnwrittenLog();
        range.settles = ahead;
        ahead = new HashSet<>();
        waiting.add(range);
    }

    /** The stream has a change of the row with this key. */
    void noteChange(Supplier<Object[]> keyRow) {
        if ((!waiting.isEmpty() || unrounded.isPresent()) && keyOf(keyRow) instanceof ByteBuffer key) {
            unrounded.ifPresent(kept -> kept.delete(key.array()));
            waiting.forEach(range -> range.rows.remove(key));
        }
    }

    void noteTruncation() {
        unrounded.ifPresent(HiddenRows::clear);
        waiting.forEach(range -> range.rows.clear());
    }

    /** Whether a transaction may do without the columns that it lacks, as it is from before the server had them. */
    boolean excuses(List<String> sent, long commitLsn) {
        return commitLsn < read.from()
                && target.matcher().find(sent).lacking().stream().allMatch(columns::get);
    }

    /** Whether an update that leaves out these columns cannot take them from the row here. */
    boolean mustLookAhead(BitSet leftOut, Object[] oldKey, boolean changesKey) {
        if (unrounded.isPresent()
                && !leftOut.isEmpty()
                && (leftOut.intersects(columns)
                        || sink.latestRow(target, oldKey).isEmpty())) {
            // A value from ahead of the stream would be in sight.
            throw new CopyNeeded(target, "an update has left out a large value that is being read again");
        } else if (!leftOut.intersects(columns)) {
            return false;
        } else if (!hasReadAll || waiting.stream().anyMatch(range -> !range.reaches.equals(written))) {
            return true;
        }
        // A row that is ahead may have the values of another that took its key later, or be absent.
        Object key = keyOf(() -> oldKey);
        return (mayAllBeAhead || ahead.contains(key) || waiting.stream().anyMatch(range -> range.settles.contains(key)))
                && (changesKey || sink.latestRow(target, oldKey).isEmpty());
    }

    /**
     * The row from which such an update takes them instead: the server's present one. If that is later than the update, or gone, the
     * stream will bring what made it so before the fill is done. Empty if the row can be left out until then.
     *
     * @param sent the update's layout
     * @param here gives the row before the update
     */
    Optional<Object[]> lookAhead(Tuple update, RowLayout sent, Supplier<Object[]> here) throws SQLException {
        ahead.add(keyOf(() -> sent.key(update)));
        Optional<Object[]> there =
                ranges.find(ranges.keyOf(update, sent.sent())).map(layout::row);
        if (read.bringsRows()) {
            return there;
        }
        boolean needsItsRow = !sent.leftOutOf(update).stream().allMatch(columns::get);
        Object[] row = needsItsRow ? here.get().clone() : target.newRow();
        there.ifPresent(present -> columns.stream().forEach(column -> row[column] = present[column]));
        return Optional.of(row);
    }

    /** One that is unreadable equals no other. */
    private Object keyOf(Supplier<Object[]> keyRow) {
        try {
            return ByteBuffer.wrap(target.delete(keyRow.get()).key());
        } catch (Unreadable _) {
            return new Object();
        }
    }

    @Override
    public void close() throws SQLException {
        sink.dropHiddenRows(target);
        unrounded.ifPresent(HiddenRows::close);
        ranges.close();
    }
}
