package dev.shunt.testing;

import dev.shunt.batch.Sizes;
import java.util.SplittableRandom;

/** Sizes at which a few rows cross the boundaries of batches, blocks, buffers and merges. */
public final class RandomSizes {
    private static final int LARGEST = 8;

    private RandomSizes() {}

    /** The standard ones for one seed in four, and otherwise tiny ones. */
    public static Sizes of(long seed) {
        return new SplittableRandom(~seed).nextInt(4) == 0 ? Sizes.STANDARD : tiny(seed);
    }

    public static Sizes tiny(long seed) {
        var random = new SplittableRandom(seed);
        int batchRows = random.nextInt(1, LARGEST + 1);
        return new Sizes(
                batchRows,
                random.nextInt(1, LARGEST + 1),
                random.nextInt(1, LARGEST + 1),
                random.nextInt(2, LARGEST + 1),
                random.nextInt(batchRows, LARGEST + 1));
    }
}
