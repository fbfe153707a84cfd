package dev.shunt.storage.state;

import dev.shunt.storage.run.Run;
import java.util.Arrays;
import java.util.List;

/** What a view knows of one layer. Immutable. */
final class LayerImage {
    static final LayerImage EMPTY = new LayerImage(List.of(), null);

    private final List<Run> runs;
    private final byte[] ceiling;

    LayerImage(List<Run> runs, byte[] ceiling) {
        this.runs = runs;
        this.ceiling = ceiling;
    }

    /** The sealed changes that the disk lacks, newest first. */
    List<Run> runs() {
        return runs;
    }

    /** A key that none on disk exceeds, or null if the disk has none. */
    byte[] ceiling() {
        return ceiling;
    }

    /** Whether the disk may have this key or a greater one. */
    boolean diskReaches(byte[] key) {
        return ceiling != null && Arrays.compareUnsigned(key, ceiling) <= 0;
    }

    /** How many of the newest runs came after an epoch. */
    int runsAfter(long epoch) {
        int count = 0;
        while (count < runs.size() && runs.get(count).firstEpoch() > epoch) {
            count++;
        }
        return count;
    }

    /** The image once the disk has all the changes up to an epoch. */
    LayerImage savedThrough(long epoch) {
        int unsaved = runsAfter(epoch);
        if (unsaved == runs.size()) {
            return this;
        }
        byte[] greatest = ceiling;
        for (Run run : runs.subList(unsaved, runs.size())) {
            byte[] last = run.lastKey();
            if (greatest == null || (last != null && Arrays.compareUnsigned(last, greatest) > 0)) {
                greatest = last;
            }
        }
        return new LayerImage(List.copyOf(runs.subList(0, unsaved)), greatest);
    }
}
