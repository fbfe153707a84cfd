package dev.shunt.storage.state;

import dev.shunt.storage.run.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** What a view knows of one layer. Immutable. */
final class LayerImage {
    static final LayerImage EMPTY = new LayerImage(List.of(), null);

    /** A run is merged with those after it once one of them is half its size, so there are logarithmically many. */
    private static final int SIZE_RATIO = 2;

    /** Merging fewer would copy each entry more often, and a scan of a few more runs costs less than that. */
    private static final int FEWEST_MERGED = 4;
    /** Bounds the pause of a seal. */
    private static final long LARGEST_MERGE_BYTES = 64 << 20;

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

    /**
     * The image with one more run, which may be merged with those after the last cut. A merged run is merged again like a
     * new one, or epochs of one size would leave a run for every few of them.
     *
     * @param retired takes each of this image's runs that the result lacks
     */
    LayerImage with(Run written, long lastCutEpoch, Consumer<Run> retired) {
        List<Run> all = new ArrayList<>(runs);
        all.addFirst(written);
        int beforeCut = runs.size() - runsAfter(lastCutEpoch);
        int count;
        while ((count = alike(all.subList(0, all.size() - beforeCut))) >= FEWEST_MERGED) {
            Run merged = Run.merge(all.subList(0, count), count < all.size() || ceiling != null);
            all.subList(1, count).forEach(retired);
            all.subList(1, count).clear();
            all.set(0, merged);
        }
        return new LayerImage(List.copyOf(all), ceiling);
    }

    /** How many of the first runs are near enough in size, and small enough together, to be merged. */
    private static int alike(List<Run> newestFirst) {
        int count = 1;
        long bytes = newestFirst.getFirst().heapBytes();
        for (long largest = bytes; count < newestFirst.size(); count++) {
            long older = newestFirst.get(count).heapBytes();
            if (older > SIZE_RATIO * largest || older + bytes > LARGEST_MERGE_BYTES) {
                break;
            }
            bytes += older;
            largest = Math.max(largest, older);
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
