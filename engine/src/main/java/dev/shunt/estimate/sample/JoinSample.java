package dev.shunt.estimate.sample;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.operator.join.SpanColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A join's rows, from samples of its stores. Two small samples seldom share a key, so the pairs are counted from how
 * the keys are spread: common keys one by one, and the rest as if the side with fewer keys had only keys of the other.
 *
 * @param pairs the pairs of rows with equal keys, which the condition has to look at
 *
 * @param partners the most rows that one row of either side is paired with, as far as common keys show
 * @param tested the pairs for which the condition is computed
 * @param evenPart the part of the pairs that there would be if no key were hotter than another
 * @param unseenShare the part of the pairs that only a count has shown
 */
public record JoinSample(
        Sample rows, double pairs, double partners, Sample tested, double evenPart, double unseenShare) {
    /** Rare keys are taken to match, so some share must be allowed for those that do not. */
    private static final double LEAST_UNMATCHED = 0.01;

    /** So many keys that are in both samples say more of how many match than the two counts of keys do. */
    private static final int TELLING_SHARED_KEYS = 100;

    private static final int LEAST_PAIRS = 256;
    /** A prime, so that it comes to every partner before any comes twice. */
    static final long STRIDE = 7_919;

    /**
     * One of the joined stores.
     *
     * @param unique whether it is proved to have at most one row for each value of the join's key
     */
    public record Stored(Store store, Sample rows, boolean unique) {}

    /** What a count of the keys has shown of a join's pairs. */
    public record Bounds(double least, double most) {
        public static final Bounds NONE = new Bounds(0, Double.POSITIVE_INFINITY);

        public Bounds atLeast(double pairs) {
            return new Bounds(Math.max(least, pairs), Math.max(most, pairs));
        }
    }

    /** {@code counted} is given the pairs that the samples show. */
    public static JoinSample of(
            Source.Joined join, Stored leftStore, Stored rightStore, DoubleFunction<Bounds> counted) {
        Side left = Side.of(join.left(), leftStore, join.keyWidth());
        Side right = Side.of(join.right(), rightStore, join.keyWidth());
        var common = new LinkedHashSet<List<Object>>();
        left.addKnownKeys(common);
        right.addKnownKeys(common);
        double keys = leftStore.unique == rightStore.unique
                ? Math.max(left.keys, right.keys)
                : rightStore.unique ? keysOfJoin(left, right) : keysOfJoin(right, left);
        ToDoubleFunction<List<Object>> onLeft = left.rowsOfKey(keys);
        ToDoubleFunction<List<Object>> onRight = right.rowsOfKey(keys);
        double pairs = Math.max(0, keys - common.size()) * onLeft.applyAsDouble(null) * onRight.applyAsDouble(null);

        double partners = 0;
        for (List<Object> key : common) {
            double lefts = onLeft.applyAsDouble(key);
            double rights = onRight.applyAsDouble(key);
            pairs += lefts * rights;
            partners = Math.max(partners, Math.max(lefts, rights));
        }
        // Whatever the samples suggest, a row finds at most one partner on a side whose key is unique.
        pairs = Math.min(pairs, rightStore.unique ? left.columns.size() : pairs);
        pairs = Math.min(pairs, leftStore.unique ? right.columns.size() : pairs);
        Sample paired = pairs == 0 ? Sample.EMPTY : pair(left, right, left.size() >= right.size() ? onRight : onLeft);
        double evenPart = Math.min(1, left.size() * right.size() / Math.max(1, keys) / Math.max(1, pairs));
        Sample seen = paired.scaled(pairs / paired.size());
        // A count has applied the conditions that read only one side.
        Expression ofSides = Expressions.and(List.of(conditionOn(join, true), conditionOn(join, false)));
        double shown = seen.where(ofSides).size();
        Bounds bounds = counted.apply(shown);
        if (shown > bounds.most) {
            // A key that was drawn too often has too many pairs by the square of that.
            seen = seen.scaled(bounds.most / shown);
            pairs *= bounds.most / shown;
        }
        double missed = bounds.least - shown;
        Sample unseen =
                missed < 1 ? Sample.EMPTY : anyPairs(left, right).where(ofSides).resized(missed);
        Sample all = unseen.rows().isEmpty() ? seen : seen.plus(unseen);
        double unseenShare = unseen.size() / Math.max(1, pairs + unseen.size());
        Optional<SpanColumns> spans = SpanColumns.of(join, leftStore.store, rightStore.store);
        if (spans.isEmpty() || all.rows().isEmpty()) {
            return of(join, left, right, all, partners, evenPart, unseenShare);
        }
        var range = new RangeSample(join, spans.get(), left.columns, right.columns, all);
        return of(
                range.join(),
                left,
                right,
                range.tried(),
                Math.max(1, partners * range.tried().size() / all.size()),
                evenPart,
                unseenShare);
    }

    /** One side, with the part of the join's condition that reads it alone put into its filter. */
    public static Source.Side pairable(Source.Joined join, boolean left) {
        Source.Side side = left ? join.left() : join.right();
        Expression own = Expressions.shift(
                conditionOn(join, left), left ? 0 : -join.left().columns().size());
        return new Source.Side(
                side.store(),
                Expressions.and(List.of(side.filter(), Expressions.substitute(own, side.columns()))),
                side.columns());
    }

    private static Expression conditionOn(Source.Joined join, boolean left) {
        int width = join.left().columns().size();
        return Expressions.and(Expressions.conjuncts(join.condition()).stream()
                .filter(part -> Expressions.columns(part).stream().allMatch(column -> (column < width) == left))
                .toList());
    }

    /** Stands for pairs of rows that were not drawn. No row is paired with itself, as it seldom is in a large key. */
    private static Sample anyPairs(Side left, Side right) {
        boolean leftLeads = left.size() >= right.size();
        List<Sample.Row> partners = (leftLeads ? right : left).keyed.rows();
        if (partners.isEmpty()) {
            return Sample.EMPTY;
        }
        var rows = new ArrayList<Sample.Row>();
        for (Sample.Row row : (leftLeads ? left : right).keyed.rows()) {
            Sample.Row partner = partners.get((int) ((STRIDE * rows.size() + 1) % partners.size()));
            rows.add(pair(left, right, leftLeads, row, partner));
        }
        return new Sample(rows);
    }

    /**
     * The keys of both sides together. A count of keys that repeat can be off by half, and what the other side lacks of it
     * would all seem unmatched. But a key that both samples have stands for as many matches as its unique row has weight.
     */
    private static double keysOfJoin(Side repeating, Side unique) {
        List<KeyCounts.Bucket> shared = repeating.counts.buckets().keySet().stream()
                .map(unique.counts.buckets()::get)
                .filter(Objects::nonNull)
                .toList();
        if (shared.size() < TELLING_SHARED_KEYS) {
            return Math.max(repeating.keys, unique.keys);
        }
        double matched = shared.stream().mapToDouble(bucket -> bucket.weight).sum();
        return unique.keys * Math.max(1, repeating.counts.buckets().size() / matched);
    }

    private static JoinSample of(
            Source.Joined join,
            Side left,
            Side right,
            Sample paired,
            double partners,
            double evenPart,
            double unseenShare) {
        if (!join.kind().keepsRightColumns()) {
            // The search for a match ends at the first.
            double matchesOfEach = paired.where(join.condition()).size() / left.size();
            double matched = Math.min(1, matchesOfEach);
            Sample kept = left.columns.scaled(
                    join.kind() == JoinKind.SEMI ? matched : Math.max(LEAST_UNMATCHED, 1 - matched));
            return new JoinSample(
                    kept, left.columns.size(), partners, paired.scaled(1 / Math.max(1, matchesOfEach)), 1, 0);
        }
        boolean isMadeUp = (left.unique && !left.counts.isWhole()) || (right.unique && !right.counts.isWhole());
        Sample rows = isMadeUp ? paired.whereMadeUp(join.condition(), left.width) : paired.where(join.condition());
        double matches = rows.size();
        if (join.kind() != JoinKind.INNER) {
            rows = rows.plus(left.unmatched(matches, 0, right.width));
        }
        if (join.kind() == JoinKind.FULL) {
            rows = rows.plus(right.unmatched(matches, left.width, 0));
        }
        return new JoinSample(rows, paired.size(), partners, paired, evenPart, unseenShare);
    }

    /** Gives each row of the larger side a partner: one with its key if the sample has that, or else any. */
    private static Sample pair(Side left, Side right, ToDoubleFunction<List<Object>> partnersOfKey) {
        boolean leftLeads = left.size() >= right.size();
        Side leader = leftLeads ? left : right;
        Side follower = leftLeads ? right : left;
        var rows = new ArrayList<Sample.Row>();
        // A partner that is used again and again would make its values look common.
        Sample leading = follower.counts.isWhole()
                ? leader.keyed
                : leader.keyed.thinnedTo(
                        Math.max(LEAST_PAIRS, follower.keyed.rows().size()));
        for (Sample.Row row : leading.rows()) {
            List<Object> key = leader.counts.keyOf(row);
            double partners = partnersOfKey.applyAsDouble(key);
            if (partners > 0) {
                KeyCounts.Bucket bucket = follower.counts.buckets().get(key);
                List<Sample.Row> choice = bucket == null ? follower.keyed.rows() : bucket.rows;
                Sample.Row partner = choice.get((int) (STRIDE * rows.size() % choice.size()));
                rows.add(pair(left, right, leftLeads, row, partner).scaled(partners));
            }
        }
        if (rows.isEmpty()) {
            rows.add(pair(
                    left,
                    right,
                    true,
                    left.keyed.rows().getFirst(),
                    right.keyed.rows().getFirst()));
        }
        return new Sample(rows);
    }

    private static Sample.Row pair(Side left, Side right, boolean leftLeads, Sample.Row row, Sample.Row partner) {
        var values = new Object[left.width + right.width];
        System.arraycopy((leftLeads ? row : partner).values(), 0, values, 0, left.width);
        System.arraycopy((leftLeads ? partner : row).values(), 0, values, left.width, right.width);
        return new Sample.Row(values, row.weight(), row.run());
    }

    /** {@code keyed} has the side's columns, and then its join key. */
    private record Side(int width, Sample columns, Sample keyed, KeyCounts counts, double keys, boolean unique) {
        static Side of(Source.Side side, Stored stored, int keyWidth) {
            Store store = stored.store;
            int width = side.columns().size();
            Sample passed = stored.rows.where(side.filter());
            Sample columns = passed.select(side.columns());
            var keyed = new ArrayList<Sample.Row>();
            for (Sample.Row row : columns.rows()) {
                Object[] values = Arrays.copyOf(row.values(), width + keyWidth);
                Object[] source = passed.rows().get(keyed.size()).values();
                for (int column = 0; column < keyWidth; column++) {
                    values[width + column] = source[store.keyColumns().get(column)];
                }
                keyed.add(new Sample.Row(values, row.weight(), row.run()));
            }
            var counts = new KeyCounts(
                    new Sample(keyed),
                    IntStream.range(width, width + keyWidth).boxed().toList());

            return new Side(
                    width,
                    columns,
                    new Sample(keyed),
                    counts,
                    stored.unique ? columns.size() : counts.distinct(),
                    stored.unique);
        }

        double size() {
            return Math.max(1, columns.size());
        }

        void addKnownKeys(Set<List<Object>> known) {
            counts.buckets().forEach((key, bucket) -> {
                if (counts.knows(bucket)) {
                    known.add(key);
                }
            });
        }

        /** Takes null for any key that is not common on either side. */
        ToDoubleFunction<List<Object>> rowsOfKey(double keysOfJoin) {
            List<KeyCounts.Bucket> known =
                    counts.buckets().values().stream().filter(counts::knows).toList();
            double rareRows = columns.size()
                    - known.stream().mapToDouble(bucket -> bucket.weight).sum();
            double ofRareKey = counts.isWhole() ? 0 : Math.max(0, rareRows) / Math.max(1, keysOfJoin - known.size());
            return key -> {
                KeyCounts.Bucket bucket = counts.buckets().get(key);
                return bucket != null && counts.knows(bucket) ? bucket.weight : ofRareKey;
            };
        }

        Sample unmatched(double matches, int nullsBefore, int nullsAfter) {
            double share = 1 - matches / size();
            var rows = new ArrayList<Sample.Row>();
            for (Sample.Row row : share > 0 ? columns.rows() : List.<Sample.Row>of()) {
                var values = new Object[nullsBefore + width + nullsAfter];
                System.arraycopy(row.values(), 0, values, nullsBefore, width);
                rows.add(new Sample.Row(values, row.weight() * share, row.run()));
            }
            return new Sample(rows);
        }
    }
}
