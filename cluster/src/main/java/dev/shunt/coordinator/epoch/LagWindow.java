package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says which committed writes can be expected to show in time. Like TCP's congestion window, it goes only by the clock: each table
 * may have as many rows unseen as have lately gone from commit to publication within {@link #LONGEST_LAG}. If 20,000 took 2 s, that is 40,000.
 *
 * <p>A write beyond that is in doubt, and so is each one behind it, as writes show in order. So are all new ones while the oldest is late,
 * whatever the cause. See journal/lag-window.md.
 */
public final class LagWindow {
    /** The rest of the 10 s is for a failover, or for processors that other work takes. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(4);

    /** The window of a table of which nothing is known. */
    private static final long FIRST_ROWS = 5_000;

    /** So many count as proven, however late they were. Fewer would not make an epoch much shorter. */
    private static final long LEAST_ROWS = 1_000;

    /** No write shows what more than so many times its rows would take. */
    private static final long MOST_GROWTH = 10;

    /** So many times the proven rows may be committed. Even the last of those rows show in time, though they may be acknowledged at once after a long wait. */
    private static final double TIMES_COMMITTED = 1.5;

    /**
     * The next large transaction may cost far more for each row than the last. So after a rest it is untried again, as TCP starts slowly
     * after one. The rest must be so many times the last one's lag, which keeps the wait a small part of its writer's time.
     */
    private static final int LAGS_IN_A_REST = 10;

    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);

    /** The totals count rows from the start of the term. */
    private static final class Table {
        final StoreId id;

        /** The rows that have been seen to show in time. */
        long proven = LEAST_ROWS;

        long window = FIRST_ROWS;
        long appending;
        long committed;
        long shown;

        /** Of the transactions with over {@link #LEAST_ROWS}. */
        int largeUnseen;

        Duration restedFrom = Duration.ZERO;

        Table(StoreId id) {
            this.id = id;
        }

        long unseen() {
            return appending + committed - shown;
        }

        boolean isUntried(long rows, Duration now) {
            return rows > proven || (rows > LEAST_ROWS && largeUnseen == 0 && now.compareTo(restedFrom) >= 0);
        }

        void shown(Rows rows, Duration lag, Duration now) {
            if (rows.large) {
                largeUnseen--;
                restedFrom = now.plus(Collections.max(List.of(SHORTEST_REST, lag.multipliedBy(LAGS_IN_A_REST))));
            }
            double slack = (double) LONGEST_LAG.toNanos() / Math.max(1, lag.toNanos());
            long fitting = Math.max(LEAST_ROWS, (long) (rows.unseen * Math.min(slack, MOST_GROWTH)));
            // A short lag is mostly fixed cost, so it can show only that rows are cheaper than was thought.
            proven = slack >= 1 ? Math.max(proven, fitting) : Math.min(window, fitting);
            window = slack >= 1 ? Math.max(window, proven) : proven;
            shown = rows.end;
        }

        void forget() {
            proven = LEAST_ROWS;
            window = FIRST_ROWS;
        }
    }

    /**
     * One write's rows of one table.
     *
     * @param end the table's total with them
     * @param unseen the table's rows that had yet to show at the commit, with them
     * @param untried whether they alone were more than is proven, or the first large ones after a rest
     */
    private record Rows(Table table, long end, long unseen, boolean large, boolean untried) {
        boolean fit() {
            return !untried && end - table.shown <= table.window;
        }
    }

    private record Write(CommitPoint previous, CommitPoint point, Duration at, List<Rows> rows) {}

    private final Map<StoreId, Table> tables = new HashMap<>();

    /** The unseen writes in the order of the log: first these, and then those in doubt. */
    private final Deque<Write> timely = new ArrayDeque<>();

    private final Deque<Write> inDoubt = new ArrayDeque<>();
    private final Deque<WriteSize> onTheirWay = new ArrayDeque<>();
    private CommitPoint newest = CommitPoint.START;
    private long version;

    /** Whether a write of these tables may go to the log. */
    public boolean admits(WriteSize size) {
        return size.rows().keySet().stream()
                .map(this::table)
                .allMatch(table -> table.unseen() < Math.max(table.window, TIMES_COMMITTED * table.proven));
    }

    /** Whether it would itself lie within the windows, whatever other tables have unseen. */
    public boolean hasRoomFor(WriteSize size) {
        return size.rows().entrySet().stream()
                .allMatch(rows -> table(rows.getKey()).unseen() + rows.getValue() <= table(rows.getKey()).window);
    }

    /** It is on its way to the log, until {@link #appended}. */
    public void appending(WriteSize size) {
        onTheirWay.addLast(size);
        size.rows().forEach((id, rows) -> table(id).appending += rows);
    }

    public void appended(WriteSize size) {
        onTheirWay.removeFirstOccurrence(size);
        size.rows().forEach((id, rows) -> table(id).appending -= rows);
    }

    public long appendingRows() {
        return tables.values().stream().mapToLong(table -> table.appending).sum();
    }

    /** A transaction that is sent again after its commit counts once. */
    public void committed(CommitPoint point, WriteSize size, Duration now) {
        if (newest.covers(point)) {
            return;
        }
        var all = new ArrayList<Rows>();
        size.rows().forEach((id, rows) -> {
            Table table = table(id);
            table.committed += rows;
            boolean large = rows > LEAST_ROWS;
            all.add(new Rows(table, table.committed, table.committed - table.shown, large, table.isUntried(rows, now)));
            table.largeUnseen += large ? 1 : 0;
        });
        inDoubt.addLast(new Write(newest, point, now, all));
        newest = point;
        clearDoubts(now);
    }

    /** Reads now see this point of this version. What was learnt of one version says little about the next. */
    public void published(CommitPoint point, long liveVersion, Duration now) {
        for (Deque<Write> writes : List.of(timely, inDoubt)) {
            while (!writes.isEmpty() && point.covers(writes.getFirst().point)) {
                Write write = writes.removeFirst();
                write.rows.forEach(rows -> rows.table.shown(rows, now.minus(write.at), now));
            }
        }
        newest = newest.covers(point) ? newest : point;
        if (version != liveVersion) {
            version = liveVersion;
            tables.values().removeIf(table -> table.unseen() == 0);
            tables.values().forEach(Table::forget);
        }
        clearDoubts(now);
    }

    public boolean showsInTime(CommitPoint point) {
        return inDoubt.isEmpty() || !point.covers(inDoubt.getFirst().point);
    }

    /** Whether the oldest unseen write is, so that all new ones are in doubt. */
    public boolean isLate(Duration now) {
        Write oldest = (timely.isEmpty() ? inDoubt : timely).peekFirst();
        return oldest != null && now.minus(oldest.at).compareTo(LONGEST_LAG) >= 0;
    }

    /** The tables of which one transaction, that ends between the two points, has more rows than are known to show in time. */
    List<StoreId> untriedBetween(CommitPoint from, CommitPoint to, Duration now) {
        Stream<StoreId> known = unseen().filter(write -> to.covers(write.point) && !from.covers(write.point))
                .flatMap(write -> write.rows.stream())
                .filter(Rows::untried)
                .map(rows -> rows.table.id);
        // An epoch can find a write in the ledger before the log has answered for it.
        Stream<StoreId> unanswered = onTheirWay.stream()
                .takeWhile(_ -> !newest.covers(to))
                .flatMap(size -> size.rows().keySet().stream()
                        .filter(id -> table(id).isUntried(size.rows().get(id), now)));
        return Stream.concat(known, unanswered).distinct().toList();
    }

    /** Where an epoch from this point should end, so that writes which have been acknowledged do not wait for an untried one. */
    Optional<CommitPoint> endBeforeUntried(CommitPoint from) {
        return unseen().filter(write ->
                        !from.covers(write.point) && write.rows.stream().anyMatch(Rows::untried))
                .findFirst()
                .map(Write::previous)
                .filter(end -> !from.covers(end));
    }

    private Stream<Write> unseen() {
        return Stream.concat(timely.stream(), inDoubt.stream());
    }

    private void clearDoubts(Duration now) {
        while (!inDoubt.isEmpty()
                && !isLate(now)
                && inDoubt.getFirst().rows.stream().allMatch(Rows::fit)) {
            timely.addLast(inDoubt.removeFirst());
        }
    }

    private Table table(StoreId id) {
        return tables.computeIfAbsent(id, Table::new);
    }
}
