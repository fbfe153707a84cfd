package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Rows of one side that lie in memory, grouped by key, while rows of the other side pass by. It notes which have had a match. */
final class HeldRows {
    /** A search reads so many rows of each key, and then {@link #GROWTH} times as many of the keys that are still in doubt. */
    private static final int FIRST_SEARCHED = 2;

    private static final int GROWTH = 8;

    final WeightedBatch rows;
    final boolean[] matched;

    private final JoinOperator join;
    private final JoinSide side;
    private final WorkContext work;
    private final int groups;

    /** Group {@code g} has the rows that {@link #order} names from {@code starts[g]} up to {@code starts[g + 1]}. */
    private final int[] starts;

    private int[] order;

    /** Once a search has begun: where the rows of each group that may still lack a match end. */
    private int[] ends;

    /** The rows are in the order of the keys, which were made from them. */
    HeldRows(JoinOperator join, JoinSide side, WeightedBatch rows, Keys keys, WorkContext work) {
        this.join = join;
        this.side = side;
        this.rows = rows;
        this.work = work;
        matched = new boolean[rows.size()];
        groups = keys.size();
        starts = keys.firstRows();
        order = Vectors.ascending(rows.size());
    }

    private HeldRows(HeldRows same, int[] starts, int[] order) {
        join = same.join;
        side = same.side;
        rows = same.rows;
        work = same.work;
        matched = same.matched;
        groups = starts.length - 1;
        this.starts = starts;
        this.order = order;
    }

    /** The same rows and matches, where key {@code k} has its retractions in group {@code 2k}, and its insertions in {@code 2k + 1}. */
    HeldRows bySign() {
        var newStarts = new int[2 * groups + 1];
        var newOrder = new int[rows.size()];
        int count = 0;
        for (int group = 0; group < 2 * groups; group++) {
            for (int row = starts[group / 2]; row < starts[group / 2 + 1]; row++) {
                if (rows.weights()[row] > 0 == (group % 2 == 1)) {
                    newOrder[count++] = row;
                }
            }
            newStarts[group + 1] = count;
        }
        return new HeldRows(this, newStarts, newOrder);
    }

    int sizeOf(int group) {
        return starts[group + 1] - starts[group];
    }

    long countPairs(KeyedRows partners) {
        long pairs = 0;
        for (int row = 0; row < partners.size(); row++) {
            int group = partners.keys()[row];
            pairs += group < 0 ? 0 : sizeOf(group);
        }
        return pairs;
    }

    /** The joined rows, which take their signs from the held ones. An update's old and new row stay neighbours for each partner. */
    BatchCursor pairWith(KeyedRows partners) {
        return new Pairs(partners);
    }

    /** Only notes the matches, and tries no row again once it has one. Its cursor gives no rows, and no pairs may be made after it. */
    BatchCursor matchWith(KeyedRows partners) {
        if (ends == null) {
            ends = Arrays.copyOfRange(starts, 1, groups + 1);
            order = Arrays.copyOf(order, rows.size());
        }
        if (join.hasCondition()) {
            return new Trials(partners);
        }
        for (int row = 0; row < partners.size(); row++) {
            int group = partners.keys()[row];
            while (group >= 0 && ends[group] > starts[group]) {
                matched[order[--ends[group]]] = true;
            }
        }
        return BatchCursor.NONE;
    }

    /** Like {@link #matchWith} for stored partners, of which it reads only a few more than it takes to find each row a match. */
    BatchCursor search(UntouchedRows partners) {
        return search(partners, this::lacksMatch, FIRST_SEARCHED);
    }

    private BatchCursor search(UntouchedRows partners, IntPredicate keys, int limit) {
        UntouchedRows.Probe probe = partners.of(keys, limit);
        if (probe.asksForNothing()) {
            return BatchCursor.NONE;
        }
        int more = (int) Math.min((long) GROWTH * limit, UntouchedRows.NO_LIMIT);
        return new Stages()
                .then(() -> probe.flatMap(this::matchWith))
                .then(() -> search(partners, key -> probe.wasCutShort(key) && lacksMatch(key), more));
    }

    private boolean lacksMatch(int group) {
        for (int place = starts[group]; place < (ends == null ? starts[group + 1] : ends[group]); place++) {
            if (!matched[order[place]]) {
                return true;
            }
        }
        return false;
    }

    /** The rows that the join shows without a partner's columns, once all partners have passed. */
    BatchCursor alone() {
        var shown = new int[rows.size()];
        int count = 0;
        boolean ifMatched = join.showsMatched();
        for (int row = 0; row < shown.length; row++) {
            shown[count] = row;
            count += matched[row] == ifMatched ? 1 : 0;
        }
        return join.alone(side, rows, shown, count, work);
    }

    private final class Pairs implements BatchCursor {
        private final KeyedRows partners;
        private long left;
        private int partner;

        /** How many rows of its group that partner has met. */
        private int met;

        Pairs(KeyedRows partners) {
            this.partners = partners;
            left = countPairs(partners);
            work.foreseeSteps(left);
        }

        @Override
        public WeightedBatch next() {
            if (left == 0) {
                return null;
            }
            var own = new int[(int) Math.min(left, work.sizes().batchRows())];
            var theirs = new int[own.length];
            int count = list(own, theirs);
            left -= count;
            count = join.keepMatches(side, rows, own, partners.rows(), theirs, count, work);
            var weights = new long[count];
            long[] ownWeights = rows.weights();
            long[] theirWeights = partners.rows().weights();
            for (int pair = 0; pair < count; pair++) {
                matched[own[pair]] = true;
                weights[pair] = Math.multiplyExact(ownWeights[own[pair]], Math.abs(theirWeights[theirs[pair]]));
            }
            return count == 0 ? WeightedBatch.EMPTY : join.gather(side, rows, own, partners.rows(), theirs, weights);
        }

        private int list(int[] own, int[] theirs) {
            int[] keys = partners.keys();
            int size = partners.size();
            int count = 0;
            int next = partner;
            for (int skipped = met; next < size; next++, skipped = 0) {
                int group = keys[next];
                if (group < 0) {
                    continue;
                }
                int from = starts[group] + skipped;
                int wanted = starts[group + 1] - from;
                if (wanted == 1 && count < own.length) {
                    // Most keys have one row, for which setting up a loop costs more than the rest.
                    own[count] = order[from];
                    theirs[count++] = next;
                    continue;
                }
                int taken = Math.min(wanted, own.length - count);
                if (taken < wanted && wanted == 2 && count > 0) {
                    // These may be the two rows of an update, which belong in one batch.
                    taken = 0;
                }
                for (int place = from; place < from + taken; place++) {
                    own[count] = order[place];
                    theirs[count++] = next;
                }
                if (taken < wanted) {
                    met = skipped + taken;
                    break;
                }
            }
            partner = next;
            return count;
        }
    }

    private final class Trials implements BatchCursor {
        private final KeyedRows partners;
        private int partner;
        private int met;

        Trials(KeyedRows partners) {
            this.partners = partners;
        }

        @Override
        public WeightedBatch next() {
            if (partner == partners.size()) {
                return null;
            }
            var own = new int
                    [(int) Math.min(
                            (long) rows.size() * partners.size(), work.sizes().batchRows())];
            var theirs = new int[own.length];
            int count = 0;
            while (count < own.length && partner < partners.size()) {
                int group = partners.keys()[partner];
                int place = group < 0 ? 0 : starts[group] + met;
                if (group < 0 || place >= ends[group]) {
                    partner++;
                    met = 0;
                } else if (matched[order[place]]) {
                    order[place] = order[--ends[group]];
                } else {
                    own[count] = order[place];
                    theirs[count++] = partner;
                    met++;
                }
            }
            count = join.keepMatches(side, rows, own, partners.rows(), theirs, count, work);
            for (int pair = 0; pair < count; pair++) {
                matched[own[pair]] = true;
            }
            return WeightedBatch.EMPTY;
        }
    }
}
