package dev.shunt.estimate.sample;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** How the rows of a sample fall on the values of some columns, and how many values the sample has missed. */
public final class KeyCounts {
    /** A key that turns up in this many runs is common enough for the sample to show how many rows it has. */
    private static final int RUNS_OF_A_KNOWN_KEY = 4;

    /** The sampled rows of one key. */
    static final class Bucket {
        final List<Sample.Row> rows = new ArrayList<>(2);
        double weight;
        private int runs;
        private double weightOfRuns;

        private void add(Sample.Row row) {
            if (rows.isEmpty() || rows.getLast().run() != row.run()) {
                runs++;
                weightOfRuns += row.weight();
            }
            rows.add(row);
            weight += row.weight();
        }
    }

    private final Sample sample;
    private final List<Integer> columns;
    private final Map<List<Object>, Bucket> buckets = new LinkedHashMap<>();
    private final boolean whole;

    public KeyCounts(Sample sample, List<Integer> columns) {
        this.sample = sample;
        this.columns = columns;
        whole = sample.isWhole();
        sample.rows()
                .forEach(row ->
                        buckets.computeIfAbsent(keyOf(row), _ -> new Bucket()).add(row));
    }

    List<Object> keyOf(Sample.Row row) {
        var key = new Object[columns.size()];
        Arrays.setAll(key, index -> row.values()[columns.get(index)]);
        return Arrays.asList(key);
    }

    Map<List<Object>, Bucket> buckets() {
        return buckets;
    }

    boolean isWhole() {
        return whole;
    }

    boolean knows(Bucket bucket) {
        return whole || bucket.runs >= RUNS_OF_A_KNOWN_KEY;
    }

    /** Whether the keys repeat so much that the sample can have missed few. */
    public boolean seesMostKeys() {
        return whole || RUNS_OF_A_KNOWN_KEY * buckets.size() <= sample.rows().size();
    }

    /** Zero if no key is common. */
    public double rowsOfHottestKey() {
        return buckets.values().stream()
                .filter(this::knows)
                .mapToDouble(bucket -> bucket.weight)
                .max()
                .orElse(0);
    }

    /** The sum of the squares of the keys' rows. Only rows of different runs count as a pair, so a key that was seen once adds nothing. */
    public double pairsWithinKeys() {
        return buckets.values().stream()
                .mapToDouble(bucket -> bucket.weight * bucket.weight * (bucket.runs - 1) / bucket.runs)
                .sum();
    }

    /** Even strides never meet a key twice that has fewer rows than a stride. But if one neighbour in thirty has another key, a key has thirty rows. */
    public double neighboursOfAKey() {
        int pairs = 1;
        int changes = 1;
        for (int row = 1; row < sample.rows().size(); row++) {
            Sample.Row before = sample.rows().get(row - 1);
            Sample.Row next = sample.rows().get(row);
            if (before.run() == next.run()) {
                pairs++;
                changes += keyOf(before).equals(keyOf(next)) ? 0 : 1;
            }
        }
        return (double) pairs / changes;
    }

    /**
     * The sample with equal rows counted once, as an index holds them. Only the rows of common keys are merged, since the
     * sample shows too few of any other to tell.
     */
    public Sample withoutCopies() {
        var rows = new ArrayList<Sample.Row>();
        for (Bucket bucket : buckets.values()) {
            if (knows(bucket)) {
                int width = bucket.rows.getFirst().values().length;
                var copies = new KeyCounts(
                        new Sample(bucket.rows),
                        IntStream.range(0, width).boxed().toList());
                ToDoubleFunction<Bucket> entries = copies.keysOfBucket();
                copies.buckets
                        .values()
                        .forEach(equal -> rows.add(new Sample.Row(
                                equal.rows.getFirst().values(),
                                Math.min(equal.weight, entries.applyAsDouble(equal)),
                                equal.rows.getFirst().run())));
            } else {
                rows.addAll(bucket.rows);
            }
        }
        return new Sample(rows);
    }

    /** The number of keys, seen or not. A sampled row that a join mostly drops stands for less than one. */
    public double distinct() {
        return buckets.values().stream()
                        .mapToDouble(bucket -> Math.min(1, bucket.weight))
                        .sum()
                + unseen();
    }

    /**
     * A small sample says little of a key of several columns, but much of each column, and their product bounds it. A key
     * or two that came twice by chance is no reason to expect fewer.
     */
    private double unseen() {
        Repeats repeats = repeats();
        double unseen = repeats.unseen(buckets.size());
        if (columns.size() < 2 || unseen <= buckets.size()) {
            return unseen;
        }
        double combinations = 1;
        for (int index = 0; index < columns.size() && combinations < buckets.size() + repeats.most; index++) {
            var column = new KeyCounts(sample, List.of(columns.get(index)));
            if (column.buckets.size() == buckets.size()) {
                // As far as the sample shows, this column decides the others.
                return unseen;
            }
            combinations *= column.distinct();
        }
        double others = Math.max(0, combinations - buckets.size());
        if (others <= unseen || (others < repeats.most && repeats.areLikelyAmong(combinations))) {
            return others;
        }
        // Where a few keys are hot, Chao's estimate is only a lower bound. This is off by the same factor from either
        // bound.
        return Math.sqrt(unseen * Math.min(others, repeats.most));
    }

    /** The keys seen in one run and in two, and the {@code most} other rows that the former stand for. */
    private record Repeats(double once, double twice, double most) {
        /** Chao's estimate, or the most if no key came twice. */
        double unseen(int seen) {
            return twice == 0 && 2 * once > seen ? most : Math.min(most, once * once / (2 * twice + 1));
        }

        /** Whether they are within three standard deviations of what so many equally common keys would give. */
        boolean areLikelyAmong(double keys) {
            double expected = once * once / (2 * keys);
            return twice <= expected + 3 * Math.sqrt(expected);
        }
    }

    private Repeats repeats() {
        double once = 0;
        double twice = 0;
        double most = 0;
        for (Bucket bucket : buckets.values()) {
            if (bucket.runs == 1) {
                once++;
                most += Math.max(0, bucket.weightOfRuns - 1);
            } else if (bucket.runs == 2) {
                twice++;
            }
        }
        return new Repeats(once, twice, most);
    }

    /** How many keys it would take if each run had keys of its own: at most what a scan meets, piece by piece. */
    public double keysOfRuns() {
        return buckets.values().stream()
                .mapToDouble(bucket -> bucket.weightOfRuns)
                .sum();
    }

    /** How many keys each bucket stands for. Those that were seen only once stand for the unseen ones too. */
    ToDoubleFunction<Bucket> keysOfBucket() {
        long once = buckets.values().stream().filter(bucket -> bucket.runs == 1).count();
        double each = 1 + unseen() / Math.max(1, once);
        return bucket -> bucket.runs == 1 ? each : 1;
    }
}
