package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The truncations that PostgreSQL's catalog has shown, and that the stream must bring.
 *
 * <p>After a savepoint, the catalog names the subtransaction, and the record the whole transaction, whose number is lower. So a record
 * also stands for the table's next owed number, unless that turns out to have an end of its own. That does not go for a partitioned
 * table, where the next number may be of a truncation of partitions alone, which sends nothing at all.
 */
final class OwedTruncations {
    private static final class Truncation {
        private final OriginTable table;
        private final long writer;
        private final LogPoint due;
        private boolean isTakenForASubtransaction;

        Truncation(OriginTable table, long writer, LogPoint due) {
            this.table = table;
            this.writer = writer;
            this.due = due;
        }

        /** Transactions' numbers have 32 bits, and wrap around. */
        int distanceFrom(long transaction) {
            return (int) (writer - transaction);
        }
    }

    private final List<Truncation> owed = new ArrayList<>();

    /** {@code due} is the place by which the stream must have brought it. */
    void add(OriginTable table, long writer, LogPoint due) {
        owed.add(new Truncation(table, writer, due));
    }

    void sent(OriginTable table, long transaction, boolean hasPartitions) {
        boolean wasOwed = owed.removeIf(each -> each.table == table && each.writer == transaction);
        if (!wasOwed && !hasPartitions) {
            owed.stream()
                    .filter(each -> each.table == table && each.distanceFrom(transaction) > 0)
                    .min(Comparator.comparingInt(each -> each.distanceFrom(transaction)))
                    .ifPresent(each -> each.isTakenForASubtransaction = true);
        }
    }

    /** The tables whose truncation this end shows to be lost. */
    List<OriginTable> unsentAt(Ends.End end) {
        owed.stream()
                .filter(each -> Long.toString(each.writer).equals(end.transaction()))
                .forEach(each -> each.isTakenForASubtransaction = false);
        List<Truncation> due =
                owed.stream().filter(each -> end.commit().isAfter(each.due)).toList();
        owed.removeAll(due);
        return due.stream()
                .filter(each -> !each.isTakenForASubtransaction)
                .map(each -> each.table)
                .toList();
    }

    boolean areAllSent() {
        return owed.stream().allMatch(each -> each.isTakenForASubtransaction);
    }

    void clear() {
        owed.clear();
    }
}
