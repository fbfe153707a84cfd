package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

    /** For each row. Null unless it is a join on a range. */
    private final long[] spans;

    /** Group {@code g} has the rows that {@link #order} names from {@code starts[g]} up to {@code starts[g + 1]}. */
    private final int[] starts;

    private int[] order;

    /** Once a search has begun: where the rows of each group that may still lack a match end. */
    private int[] ends;

    private boolean searches;

    /** The rows are in the order of the keys, which were made from them. */
    HeldRows(JoinOperator join, JoinSide side, WeightedBatch rows, Keys keys, WorkContext work) {
        this.join = join;
        this.side = side;
        this.rows = rows;
        this.work = work;
        matched = new boolean[rows.size()];
        groups = keys.size();
        starts = keys.firstRows();
        spans = join.spansOf(side, rows);
        order = spans == null ? Vectors.ascending(rows.size()) : bySpan();
    }

    /** A store gives them so, but its changes need be in order only by the join's key. */
    private int[] bySpan() {
        int[] sorted = Vectors.newAscending(rows.size());
        for (int group = 0; group < groups; group++) {
            int row = starts[group] + 1;
            while (row < starts[group + 1] && spans[row - 1] <= spans[row]) {
                row++;
            }
            if (row < starts[group + 1]) {
                IntArrays.mergeSort(
                        sorted,
                        starts[group],
                        starts[group + 1],
                        (one, other) -> Long.compare(spans[one], spans[other]));
            }
        }
        return sorted;
    }

    private HeldRows(HeldRows same, int[] starts, int[] order) {
        join = same.join;
        side = same.side;
        rows = same.rows;
        work = same.work;
        matched = same.matched;
        spans = same.spans;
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
            for (int place = starts[group / 2]; place < starts[group / 2 + 1]; place++) {
                int row = order[place];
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

    /** The partners that these rows can meet, which in a join on a range are not all those of their keys. */
    UntouchedRows.Probe partnersIn(UntouchedRows partners, IntPredicate keys, int limit) {
        return partners.of(keys, limit, spans == null ? null : this::stretchesOf);
    }

    /** A search needs no more partners for a row that has a match. */
    private SpanStretches stretchesOf(int group) {
        return new SpanStretches(IntStream.range(starts[group], starts[group + 1])
                .map(place -> order[place])
                .filter(row -> spans[row] != SpanColumns.NONE && !(searches && matched[row]))
                .mapToLong(row -> spans[row])
                .toArray());
    }

    private SpanPairs spanPairs(KeyedRows partners) {
        return new SpanPairs(spans, starts, order, partners, join.spansOf(join.otherThan(side), partners.rows()));
    }

    long countPairs(KeyedRows partners) {
        if (spans != null) {
            return spanPairs(partners).count();
        }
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
        if (spans != null) {
            return matchBySpans(spanPairs(partners), partners);
        }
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

    private BatchCursor matchBySpans(SpanPairs pairs, KeyedRows partners) {
        var own = new int
                [(int) Math.min(
                        (long) rows.size() * partners.size(), work.sizes().batchRows())];
        var theirs = new int[own.length];
        return () -> {
            int listed = pairs.list(own, theirs);
            int count = 0;
            for (int pair = 0; pair < listed; pair++) {
                own[count] = own[pair];
                theirs[count] = theirs[pair];
                count += matched[own[pair]] ? 0 : 1;
            }
            work.countSteps(listed - count);
            noteMatches(partners, own, theirs, count);
            return listed == 0 ? null : WeightedBatch.EMPTY;
        };
    }

    private void noteMatches(KeyedRows partners, int[] own, int[] theirs, int count) {
        int kept = join.keepMatches(side, rows, own, partners.rows(), theirs, count, work);
        for (int pair = 0; pair < kept; pair++) {
            matched[own[pair]] = true;
        }
    }

    /** Like {@link #matchWith} for stored partners, of which it reads only a few more than it takes to find each row a match. */
    BatchCursor search(UntouchedRows partners) {
        searches = true;
        return search(partners, this::lacksMatch, FIRST_SEARCHED);
    }

    private BatchCursor search(UntouchedRows partners, IntPredicate keys, int limit) {
        UntouchedRows.Probe probe = partnersIn(partners, keys, limit);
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
        private final SpanPairs bySpans;
        private long left;
        private int partner;

        /** How many rows of its group that partner has met. */
        private int met;

        Pairs(KeyedRows partners) {
            this.partners = partners;
            bySpans = spans == null ? null : spanPairs(partners);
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
            int count = bySpans == null ? list(own, theirs) : bySpans.list(own, theirs);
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
            noteMatches(partners, own, theirs, count);
            return WeightedBatch.EMPTY;
        }
    }
}
