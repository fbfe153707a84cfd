package dev.shunt.operator.ranking;

import dev.shunt.algebra.RankKind;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.Store;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** ROW_NUMBER, RANK or DENSE_RANK. Rows that the order ties are <em>peers</em>. */
final class RankFunction implements Calculation {
    /**
     * A summary. What this kind of rank does not depend on stays 0 or null.
     *
     * @param groups of peers
     * @param lastRows the rows of the last group
     * @param first the values that order the first group
     */
    private record Tally(long rows, long groups, long lastRows, Object first, Object last) {
        static Tally of(Object[] values) {
            return new Tally((Long) values[0], (Long) values[1], (Long) values[2], values[3], values[4]);
        }

        Object[] values() {
            return new Object[] {rows, groups, lastRows, first, last};
        }
    }

    private static final Surroundings NOTHING =
            new Surroundings(new Tally(0, 0, 0, null, null).values(), new Object[0]);

    private final RankKind kind;
    private final long limit;
    private final int orderWidth;
    private final int peerParts;

    RankFunction(Store.Ranking ranking) {
        kind = ranking.kind();
        limit = ranking.limit().orElse(Long.MAX_VALUE);
        orderWidth = ranking.order().size();
        peerParts = ranking.keyWidth() + orderWidth;
    }

    @Override
    public Surroundings nothingAround() {
        return NOTHING;
    }

    @Override
    public void addColumns(RowOrder order, BitSet given, BitSet columns) {
        if (kind != RankKind.ROW_NUMBER) {
            columns.or(order.columns(peerParts));
        }
    }

    @Override
    public Object[] summarize(PartitionSlice slice, long[] weights, int from, int until) {
        long rows = 0;
        long groups = 0;
        long beforeLast = 0;
        int first = -1;
        int last = -1;
        for (int row = from; row < until; row++) {
            if (weights[row] > 0) {
                if (kind != RankKind.ROW_NUMBER
                        && (last < 0 || slice.order().compare(peerParts, slice.rows(), last, slice.rows(), row) != 0)) {
                    groups++;
                    beforeLast = rows;
                    first = first < 0 ? row : first;
                    last = row;
                }
                rows = Math.addExact(rows, weights[row]);
            }
        }
        return groups == 0
                ? new Tally(rows, 0, 0, null, null).values()
                : new Tally(
                                kind == RankKind.RANK ? rows : 0,
                                kind == RankKind.RANK ? 0 : groups,
                                kind == RankKind.RANK ? rows - beforeLast : 0,
                                peersOf(slice, first),
                                peersOf(slice, last))
                        .values();
    }

    private Object peersOf(PartitionSlice slice, int row) {
        var values = new Object[orderWidth];
        List<RowOrder.Part> keys = slice.order().parts().subList(peerParts - orderWidth, peerParts);
        for (int key = 0; key < orderWidth; key++) {
            values[key] = slice.rows().get(keys.get(key).column(), row);
        }
        return HexFormat.of().formatHex(KeyCodec.encode(values));
    }

    @Override
    public Object[] combine(Object[] earlier, Object[] later) {
        Tally one = Tally.of(earlier);
        Tally other = Tally.of(later);
        boolean shareAGroup = one.last != null && one.last.equals(other.first);
        return new Tally(
                        Math.addExact(one.rows, other.rows),
                        one.groups + other.groups - (shareAGroup && kind == RankKind.DENSE_RANK ? 1 : 0),
                        other.lastRows + (shareAGroup && other.first.equals(other.last) ? one.lastRows : 0),
                        one.first,
                        other.last)
                .values();
    }

    @Override
    public Object[] extendPrefix(Object[] prefix, Object[] later) {
        return combine(prefix, later);
    }

    @Override
    public Object[] extendSuffix(Object[] earlier, Object[] suffix) {
        return suffix;
    }

    @Override
    public Ranked evaluate(
            PartitionSlice slice,
            Surroundings before,
            Surroundings after,
            RankingPass pass,
            WorkContext.Reservation memory) {
        return new Ranked(
                slice,
                pass,
                rank(slice, slice.before(), Tally.of(before.prefix())),
                rank(slice, slice.after(), Tally.of(after.prefix())));
    }

    /** The rank of each row's first copy. A row that is not shown gets the one that it would have. */
    private long[] rank(PartitionSlice slice, long[] weights, Tally prefix) {
        var ranks = new long[slice.size()];
        int[] starts = slice.starts();
        if (kind == RankKind.ROW_NUMBER) {
            for (int partition = 1; partition < starts.length; partition++) {
                long next = prefix.rows + 1;
                for (int row = starts[partition - 1]; row < starts[partition]; row++) {
                    ranks[row] = next;
                    next = Math.addExact(next, Math.max(0, weights[row]));
                }
            }
            return ranks;
        }
        int[] groups = slice.order().keyStarts(peerParts, slice.rows());
        boolean continues = prefix.last != null && ranks.length > 0 && prefix.last.equals(peersOf(slice, 0));
        long counted = kind == RankKind.RANK ? prefix.rows : prefix.groups;
        long ofLastGroup = !continues ? 0 : Math.max(1, prefix.lastRows);
        for (int partition = 1, group = 0; partition < starts.length; partition++) {
            long rank = 1 + counted - ofLastGroup;
            for (long peers = ofLastGroup; groups[group] < starts[partition]; group++, peers = 0) {
                for (int row = groups[group]; row < groups[group + 1]; row++) {
                    ranks[row] = rank;
                    peers = Math.addExact(peers, Math.max(0, weights[row]));
                }
                rank = Math.addExact(rank, kind == RankKind.RANK ? peers : Math.min(1, peers));
            }
        }
        return ranks;
    }

    /**
     * Under ROW_NUMBER a row's copies take a range of numbers, and only those outside the overlap of its old and new range change. If
     * copies 3 to 5 become 4 to 6, the one update is from 3 to 6.
     */
    final class Ranked extends Results {
        private final long[] oldRanks;
        private final long[] newRanks;
        private final boolean givesRanks;
        private final boolean numbersCopies;

        private Ranked(PartitionSlice slice, RankingPass pass, long[] oldRanks, long[] newRanks) {
            super(slice, pass);
            this.oldRanks = oldRanks;
            this.newRanks = newRanks;
            givesRanks = pass.givesResults();
            numbersCopies = givesRanks && kind == RankKind.ROW_NUMBER;
        }

        /** Whether no later row of its partition is shown, before or after. */
        boolean hidesAllAfter(int row) {
            boolean counts = kind == RankKind.ROW_NUMBER;
            return oldRanks[row] + (counts ? Math.max(0, slice.before()[row]) : 0) > limit
                    && newRanks[row] + (counts ? Math.max(0, slice.after()[row]) : 0) > limit;
        }

        private long shown(int row, boolean isNew) {
            long copies = (isNew ? slice.after() : slice.before())[row];
            long left = limit - (isNew ? newRanks : oldRanks)[row] + 1;
            return Math.max(0, kind == RankKind.ROW_NUMBER || left <= 0 ? Math.min(copies, left) : copies);
        }

        /** How many copies are shown alike before and after. */
        private long kept(int row, long old, long now) {
            if (!givesRanks || oldRanks[row] == newRanks[row]) {
                return Math.min(old, now);
            }
            return !numbersCopies
                    ? 0
                    : Math.max(
                            0,
                            Math.min(oldRanks[row] + old, newRanks[row] + now)
                                    - Math.max(oldRanks[row], newRanks[row]));
        }

        @Override
        long updates(int row) {
            long old = shown(row, false);
            long now = shown(row, true);
            long changed = Math.max(old, now) - kept(row, old, now);
            return numbersCopies ? changed : Math.min(1, changed);
        }

        @Override
        long count(int row, long update, boolean isNew) {
            long old = shown(row, false);
            long now = shown(row, true);
            long changed = (isNew ? now : old) - kept(row, old, now);
            return !numbersCopies ? changed : update < changed ? 1 : 0;
        }

        @Override
        Vector values(int column, int[] rows, long[] updates, long[] weights, int count) {
            var ranks = new long[count];
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                ranks[index] = (weights[index] > 0 ? newRanks : oldRanks)[row] + updates[index];
                if (numbersCopies && ranks[index] >= Math.max(oldRanks[row], newRanks[row])) {
                    ranks[index] += kept(row, shown(row, false), shown(row, true));
                }
            }
            return new Vector.Longs(LongForm.INTEGER, ranks, null);
        }
    }
}
