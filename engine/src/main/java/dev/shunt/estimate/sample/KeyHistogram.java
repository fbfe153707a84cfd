package dev.shunt.estimate.sample;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How all the rows of a store fall on the hashes of a key. Two of them give a join's size, however rare its large keys
 * are: the sum of their buckets' products, less what unequal keys add to that by sharing a bucket.
 */
public final class KeyHistogram {
    private static final int BUCKETS = 1 << 16;

    /** Beyond this, a bucket that has a row says next to nothing of any one key. */
    private static final double MOST_OCCUPIED = 0.9;

    private static final double DEVIATIONS_OF_A_LARGE_KEY = 6;

    private final double[] rows;
    private final GroupSketch groups;

    /** @param deviation how far the sharing of buckets commonly puts {@code expected} off */
    public record Pairs(double expected, double deviation) {}

    public KeyHistogram() {
        this(_ -> 0);
    }

    private KeyHistogram(IntToDoubleFunction ofBucket) {
        this(ofBucket, GroupSketch.EMPTY);
    }

    private KeyHistogram(IntToDoubleFunction ofBucket, GroupSketch groups) {
        this.groups = groups;
        rows = new double[BUCKETS];
        Arrays.setAll(rows, ofBucket);
    }

    public static KeyHistogram decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        GroupSketch groups = GroupSketch.read(in);
        return new KeyHistogram(_ -> in.readVarLong(), groups);
    }

    public byte[] encode() {
        var out = new ByteWriter(BUCKETS);
        groups.write(out);
        Arrays.stream(rows).forEach(count -> out.writeVarLong((long) count));
        return out.toByteArray();
    }

    void add(int bucket, long copies) {
        rows[bucket] += copies;
    }

    static int bucketOf(int hash) {
        return hash & (BUCKETS - 1);
    }

    KeyHistogram with(GroupSketch sketch) {
        return new KeyHistogram(bucket -> rows[bucket], sketch);
    }

    /** The same for the groups that the rows make. If those are only sampled, all but the large keys are taken to be alike. */
    public KeyHistogram ofGroups() {
        double[] sampled = groups.groupsByBucket();
        var counts = new KeyHistogram(bucket -> sampled[bucket]);
        double weight = groups.weight();
        if (weight == 1) {
            return counts;
        }
        var large = new KeyHistogram(counts.largeKeys());
        double others = counts.mean() - large.mean();
        return new KeyHistogram(bucket -> weight * (others + large.rows[bucket]));
    }

    public KeyHistogram plus(KeyHistogram other) {
        return new KeyHistogram(bucket -> rows[bucket] + other.rows[bucket], groups.plus(other.groups));
    }

    public KeyHistogram resized(double size) {
        double factor = size / Math.max(1, BUCKETS * mean());
        return new KeyHistogram(bucket -> rows[bucket] * factor);
    }

    /** As if each key had one row. A key that is missing shows only if its bucket is empty, and the weights make up for that. */
    public Optional<KeyHistogram> distinct() {
        double occupied =
                (double) Arrays.stream(rows).filter(count -> count > 0).count() / BUCKETS;
        return occupied > MOST_OCCUPIED
                ? Optional.empty()
                : Optional.of(new KeyHistogram(bucket -> rows[bucket] > 0 ? 1 / (1 - occupied) : 0));
    }

    /** The large keys of the rows that joining the two on this key gives. */
    public KeyHistogram joinedWith(KeyHistogram other) {
        IntToDoubleFunction own = largeKeys();
        IntToDoubleFunction others = other.largeKeys();
        return new KeyHistogram(bucket -> own.applyAsDouble(bucket) * others.applyAsDouble(bucket));
    }

    public double rowsOfLargestKey() {
        return rowsOfLargestKeyIn(this);
    }

    /** Among the keys that the other may have too. */
    public double rowsOfLargestKeyIn(KeyHistogram other) {
        return IntStream.range(0, BUCKETS)
                .filter(bucket -> other.rows[bucket] > 0)
                .mapToDouble(largeKeys())
                .max()
                .orElse(0);
    }

    public Pairs pairsWith(KeyHistogram other) {
        return new Pairs(covariation(other), Math.sqrt(covariation(this) * other.covariation(other) / BUCKETS));
    }

    private double covariation(KeyHistogram other) {
        double mean = mean();
        double otherMean = other.mean();
        double sum = 0;
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            sum += (rows[bucket] - mean) * (other.rows[bucket] - otherMean);
        }
        return sum;
    }

    /** What a bucket has beyond the median, where that is more than chance would give it. */
    private IntToDoubleFunction largeKeys() {
        double median = Arrays.stream(rows).sorted().toArray()[BUCKETS / 2];
        double least = median + DEVIATIONS_OF_A_LARGE_KEY * Math.sqrt(median);
        return bucket -> rows[bucket] > least ? rows[bucket] - median : 0;
    }

    private double mean() {
        return Arrays.stream(rows).sum() / BUCKETS;
    }
}
