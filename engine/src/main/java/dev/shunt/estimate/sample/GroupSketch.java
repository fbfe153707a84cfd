package dev.shunt.estimate.sample;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The groups that some rows make, or those of them with the lowest hashes, which are an even sample however many rows
 * each has. Each is kept as its hash, followed by the bucket of a {@link KeyHistogram} that a part of its key falls in.
 */
final class GroupSketch {
    static final GroupSketch EMPTY = new GroupSketch(new long[0]);

    private static final int MOST_GROUPS = 1 << 16;
    private static final int BITS_OF_A_BUCKET = 16;

    private final long[] lowest;

    private GroupSketch(long[] lowest) {
        this.lowest = lowest;
    }

    static long entry(int hash, int bucket) {
        return Integer.toUnsignedLong(hash) << BITS_OF_A_BUCKET | bucket;
    }

    static GroupSketch of(LongStream entries) {
        return new GroupSketch(entries.sorted().distinct().limit(MOST_GROUPS).toArray());
    }

    static GroupSketch read(ByteReader in) {
        var lowest = new long[in.readVarInt()];
        Arrays.setAll(lowest, _ -> in.readVarLong());
        return new GroupSketch(lowest);
    }

    void write(ByteWriter out) {
        out.writeVarLong(lowest.length);
        Arrays.stream(lowest).forEach(out::writeVarLong);
    }

    GroupSketch plus(GroupSketch other) {
        return of(LongStream.concat(Arrays.stream(lowest), Arrays.stream(other.lowest)));
    }

    /** How many groups each of those that are kept stands for. */
    double weight() {
        return lowest.length < MOST_GROUPS ? 1 : (double) entry(-1, 0) / lowest[lowest.length - 1];
    }

    double[] groupsByBucket() {
        var groups = new double[1 << BITS_OF_A_BUCKET];
        Arrays.stream(lowest).forEach(entry -> groups[(int) (entry & (groups.length - 1))]++);
        return groups;
    }
}
