package dev.shunt.batch;

import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Sorts ranges of keys, and moves an index along with each. It is stable, and starts with the highest bits in which keys differ. Keys that
 * come as a few sorted stretches are merged instead, and keys that mostly repeat are counted in a hash table.
 */
final class RadixSort {
    private static final int FEW = 32;
    private static final int MOST_STRETCHES = 16;
    private static final int MOST_MERGED_STRETCHES = 4;

    /** How often the keys must repeat on average for hashing to pay. */
    static final int LEAST_REPEATS = 8;

    private static final int MOST_WORDS_FOR_A_KEY = 2;

    private final long[] keys;
    private final int[] indexes;
    private long[] spareKeys;
    private int[] spareIndexes;

    RadixSort(long[] keys, int[] indexes) {
        this.keys = keys;
        this.indexes = indexes;
    }

    void sort(int from, int until) {
        int size = until - from;
        if (size <= FEW) {
            insertionSort(from, until);
            return;
        }
        var bounds = new int[MOST_STRETCHES + 2];
        int stretches = findStretches(from, until, bounds);
        if (stretches == 1) {
            return;
        }
        reserveSpares(size);
        long differing = 0;
        for (int place = from + 1; place < until; place++) {
            differing |= keys[place] ^ keys[from];
        }
        int mostDigitBits = size < 256 ? 6 : size < 2048 ? 8 : 11;
        int top = Long.SIZE - Long.numberOfLeadingZeros(differing);
        int bits = top - Long.numberOfTrailingZeros(differing);
        if (stretches <= MOST_MERGED_STRETCHES) {
            mergeStretches(bounds, stretches);
            return;
        }
        int disordered = disorderedBits(from, until, top);
        if (disordered < top) {
            sortByLowBits(from, until, disordered);
            return;
        }
        int sortedBits = Math.min(bits, 2 * mostDigitBits);
        int shift = top - sortedBits;
        sortByDigit(keys, indexes, from, spareKeys, spareIndexes, 0, size, shift, sortedBits / 2);
        sortByDigit(
                spareKeys,
                spareIndexes,
                0,
                keys,
                indexes,
                from,
                size,
                shift + sortedBits / 2,
                sortedBits - sortedBits / 2);
        if (sortedBits < bits) {
            sortByLowBits(from, until, shift);
        }
    }

    /** Above so many of their low bits, the keys are in order already, as are rows that come from a scan by the first part of their key. */
    private int disorderedBits(int from, int until, int most) {
        long changes = 0;
        for (int place = from + 1; place < until && changes >>> (most - 1) == 0; place++) {
            changes |= (keys[place] ^ keys[place - 1]) & KeyOrder.lessMask(keys[place], keys[place - 1]);
        }
        return Long.SIZE - Long.numberOfLeadingZeros(changes);
    }

    /** Once the highest bits are in order, most keys tie with few others. */
    private void sortByLowBits(int from, int until, int lowBits) {
        for (int start = from, end = from + 1; start < until; start = end++) {
            while (end < until && (keys[end] ^ keys[start]) >>> lowBits == 0) {
                end++;
            }
            if (end - start > 1) {
                sort(start, end);
            }
        }
    }

    /** The ranks of all keys, if they lie so close together, or repeat so often, that they need not be sorted for that. Otherwise null. */
    Ranks tryRank() {
        long least = keys[0];
        long greatest = least;
        for (long key : keys) {
            least = Math.min(least, key);
            greatest = Math.max(greatest, key);
        }
        long lastWord = (greatest - least) >>> 6;
        if (lastWord < (long) MOST_WORDS_FOR_A_KEY * keys.length) {
            return rankInBitmap(least, (int) lastWord + 1);
        }
        int count = keys.length <= FEW || findStretches(0, keys.length, new int[MOST_STRETCHES + 2]) <= MOST_STRETCHES
                ? -1
                : group(0, keys.length);
        if (count < 0) {
            return null;
        }
        int[] groups = sortGroups(count);
        var rankOfGroup = new int[count];
        for (int rank = 0; rank < count; rank++) {
            rankOfGroup[groups[rank]] = rank;
        }
        for (int place = 0; place < keys.length; place++) {
            spareIndexes[place] = rankOfGroup[spareIndexes[place]];
        }
        return new Ranks(spareIndexes, count);
    }

    /** Each key sets a bit, and its rank is the number of those before it. */
    private Ranks rankInBitmap(long least, int wordCount) {
        var words = new long[wordCount];
        for (long key : keys) {
            words[(int) ((key - least) >>> 6)] |= 1L << (key - least);
        }
        var before = new int[wordCount + 1];
        for (int word = 0; word < wordCount; word++) {
            before[word + 1] = before[word] + Long.bitCount(words[word]);
        }
        var ranks = new int[keys.length];
        for (int place = 0; place < ranks.length; place++) {
            long bit = keys[place] - least;
            ranks[place] = before[(int) (bit >>> 6)] + Long.bitCount(words[(int) (bit >>> 6)] & ((1L << bit) - 1));
        }
        return new Ranks(ranks, before[wordCount]);
    }

    private void reserveSpares(int size) {
        if (spareKeys == null || spareKeys.length < size) {
            spareKeys = new long[size];
            spareIndexes = new int[size];
        }
    }

    /** Gives up once there are too many. */
    private int findStretches(int from, int until, int[] bounds) {
        int count = 1;
        bounds[0] = from;
        for (int place = from + 1; place < until; place++) {
            if (keys[place] < keys[place - 1]) {
                bounds[count++] = place;
                if (count > MOST_STRETCHES) {
                    break;
                }
            }
        }
        bounds[count] = until;
        return count;
    }

    /** The shortest neighbours go first, so that one long stretch among short ones is moved once. */
    private void mergeStretches(int[] bounds, int stretches) {
        for (int count = stretches; count > 1; count--) {
            int best = 0;
            for (int first = 1; first + 1 < count; first++) {
                best = bounds[first + 2] - bounds[first] < bounds[best + 2] - bounds[best] ? first : best;
            }
            merge(bounds[best], bounds[best + 1], bounds[best + 2]);
            System.arraycopy(bounds, best + 2, bounds, best + 1, count - best - 1);
        }
    }

    private void merge(int from, int middle, int until) {
        System.arraycopy(keys, middle, spareKeys, 0, until - middle);
        System.arraycopy(indexes, middle, spareIndexes, 0, until - middle);
        int left = middle - 1;
        int right = until - middle - 1;
        // Where few go among many, a branch is mostly predicted, and is quicker than arithmetic.
        for (boolean few = 6L * right < middle - from; few && right >= 0; right--) {
            long key = spareKeys[right];
            for (; left >= from && keys[left] > key; left--) {
                keys[left + right + 1] = keys[left];
                indexes[left + right + 1] = indexes[left];
            }
            keys[left + right + 1] = key;
            indexes[left + right + 1] = spareIndexes[right];
        }
        while (left >= from && right >= 0) {
            long leftKey = keys[left];
            long rightKey = spareKeys[right];
            int takesLeft = leftKey > rightKey ? 1 : 0;
            keys[left + right + 1] = Math.max(leftKey, rightKey);
            indexes[left + right + 1] = spareIndexes[right] ^ ((spareIndexes[right] ^ indexes[left]) & -takesLeft);
            left -= takesLeft;
            right -= 1 - takesLeft;
        }
        System.arraycopy(spareKeys, 0, keys, from, right + 1);
        System.arraycopy(spareIndexes, 0, indexes, from, right + 1);
    }

    /** Leaves the distinct keys in the spare arrays, and for each place which of them it holds. Returns their number, or -1 if that is high. */
    private int group(int from, int until) {
        reserveSpares(until - from);
        int most = (until - from) / LEAST_REPEATS;
        var table = new int[4 * Integer.highestOneBit(most)];
        int count = 0;
        for (int place = from; place < until; place++) {
            int slot = (int) HashCommon.mix(keys[place]) & (table.length - 1);
            while (table[slot] != 0 && spareKeys[table[slot] - 1] != keys[place]) {
                slot = (slot + 1) & (table.length - 1);
            }
            if (table[slot] == 0) {
                if (count == most) {
                    return -1;
                }
                spareKeys[count++] = keys[place];
                table[slot] = count;
            }
            spareIndexes[place - from] = table[slot] - 1;
        }
        return count;
    }

    private int[] sortGroups(int count) {
        int[] groups = Vectors.newAscending(count);
        new RadixSort(spareKeys, groups).sort(0, count);
        return groups;
    }

    private static void sortByDigit(
            long[] keys,
            int[] indexes,
            int from,
            long[] toKeys,
            int[] toIndexes,
            int to,
            int size,
            int shift,
            int bits) {
        var starts = new int[1 << bits];
        int mask = starts.length - 1;
        for (int place = from; place < from + size; place++) {
            starts[(int) ((keys[place] ^ Long.MIN_VALUE) >>> shift) & mask]++;
        }
        for (int digit = 0, start = to; digit <= mask; digit++) {
            int count = starts[digit];
            starts[digit] = start;
            start += count;
        }
        for (int place = from; place < from + size; place++) {
            int target = starts[(int) ((keys[place] ^ Long.MIN_VALUE) >>> shift) & mask]++;
            toKeys[target] = keys[place];
            toIndexes[target] = indexes[place];
        }
    }

    private void insertionSort(int from, int until) {
        for (int next = from + 1; next < until; next++) {
            long key = keys[next];
            int index = indexes[next];
            int place = next;
            for (; place > from && keys[place - 1] > key; place--) {
                keys[place] = keys[place - 1];
                indexes[place] = indexes[place - 1];
            }
            keys[place] = key;
            indexes[place] = index;
        }
    }
}
