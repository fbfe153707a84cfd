package dev.shunt.trace;

import static dev.shunt.value.vector.KeyOrder.lessMask;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Positions;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Finds blocks by position. A block's fence is the shortest prefix of its first position that is above the block before: between
 * "carrot" and "cattle" it is "cat". The first block's fence is its whole first position, and the run's last position follows the fences.
 * Those of a part of a run are followed by the next part's first.
 */
final class Fences {
    /** A fence is cut off here. One of this length stands for its block's first position, which then has to be read. */
    static final int MOST_BYTES = 96;

    private final EncodedKeys fences;
    private final int blockCount;

    /** How many leading bytes all positions share. */
    private final int shared;

    /** Each fence's eight bytes after those. */
    private final long[] words;

    private Fences(EncodedKeys fences, int blockCount) {
        this.fences = fences;
        this.blockCount = blockCount;
        int differs = Arrays.mismatch(fences.get(0), fences.get(blockCount));
        shared = differs < 0 ? fences.length(0) : differs;
        words = new long[blockCount];
        for (int block = 0; block < blockCount; block++) {
            words[block] = word(fences, block);
        }
    }

    /** They are stored as their lengths, and then their bytes. */
    static Fences read(ByteReader in, byte[] written, int blockCount) {
        var starts = new int[blockCount + 2];
        for (int fence = 0; fence <= blockCount; fence++) {
            starts[fence + 1] = starts[fence] + in.readVarInt();
        }
        byte[] bytes = Arrays.copyOfRange(written, in.position(), in.position() + starts[blockCount + 1]);
        in.skip(bytes.length);
        return new Fences(new EncodedKeys(bytes, starts), blockCount);
    }

    static final class Builder {
        private final ByteWriter lengths = new ByteWriter();
        private final ByteWriter bytes = new ByteWriter();

        void add(byte[] fence, int length) {
            lengths.writeVarLong(Math.min(length, MOST_BYTES));
            bytes.writeBytes(fence, 0, Math.min(length, MOST_BYTES));
        }

        void write(ByteWriter out) {
            out.writeBytes(lengths.array(), 0, lengths.size());
            out.writeBytes(bytes.array(), 0, bytes.size());
        }
    }

    int heapBytes() {
        return fences.bytes().length + (Integer.BYTES + Long.BYTES) * blockCount;
    }

    /** Keys within the run are ordered by their words, or tie. A key is cut off as a fence is. */
    private long word(EncodedKeys keys, int key) {
        int start = keys.starts()[key];
        int length = Math.min(keys.length(key), MOST_BYTES);
        return Positions.leadingBytes(keys.bytes(), start + Math.min(length, shared), start + length) ^ Long.MIN_VALUE;
    }

    byte[] first() {
        return fences.get(0);
    }

    /** Whether every position that starts with a key is surely before the run's first. */
    boolean isBefore(EncodedKeys keys, int key) {
        return keys.compareShared(key, fences, 0) < 0;
    }

    boolean isAfter(EncodedKeys keys, int key) {
        return keys.compareShared(key, fences, blockCount) > 0;
    }

    boolean mayStartWith(int block, EncodedKeys keys, int key) {
        return keys.compareShared(key, fences, block) == 0;
    }

    /** The last block whose fence is not above a bound, or else the first. */
    int blockOf(EncodedKeys bound, IntFunction<byte[]> firstPositions) {
        if (isBefore(bound, 0)) {
            return 0;
        }
        return isAfter(bound, 0) ? blockCount - 1 : breakTie(below(word(bound, 0)), bound, 0, firstPositions);
    }

    /**
     * Drops the keys outside the run, and finds that block for each other. Their binary searches take each step together, so that their
     * cache misses overlap.
     */
    void narrow(Candidates candidates, IntFunction<byte[]> firstPositions) {
        EncodedKeys keys = candidates.keys.encoded();
        int[] indexes = candidates.indexes;
        int all = candidates.count;
        int from = isBefore(keys, indexes[0]) ? Positions.first(1, all, place -> !isBefore(keys, indexes[place])) : 0;
        int until = isAfter(keys, indexes[all - 1])
                ? Positions.first(from, all - 1, place -> isAfter(keys, indexes[place]))
                : all;
        candidates.keep(from, until);
        locate(candidates, 0, candidates.count, firstPositions);
    }

    /** The same for the candidates from one place up to another, none of which is outside. */
    void locate(Candidates candidates, int from, int until, IntFunction<byte[]> firstPositions) {
        if (from == until || blockCount == 1) {
            Arrays.fill(candidates.blocks, from, until, 0);
            return;
        }
        EncodedKeys keys = candidates.keys.encoded();
        int[] indexes = candidates.indexes;
        long[] wanted = candidates.scratch;
        for (int place = from; place < until; place++) {
            wanted[place] = word(keys, indexes[place]);
        }
        int[] blocks = candidates.blocks;
        searchInStep(wanted, blocks, from, until);
        for (int place = from; place < until; place++) {
            if (blocks[place] + 1 < blockCount && words[blocks[place] + 1] == wanted[place]) {
                blocks[place] = breakTie(blocks[place], keys, indexes[place], firstPositions);
            }
        }
    }

    /**
     * The same for the candidates from one on, each in its own fences. Where keys are sparse, nearly each is in another page.
     * Each loop takes one step for all keys, so that their cache misses overlap.
     */
    static void locateEach(
            Candidates candidates, int from, Fences[] each, IntFunction<IntFunction<byte[]>> firstPositions) {
        EncodedKeys keys = candidates.keys.encoded();
        long[] wanted = candidates.scratch;
        var below = new int[each.length];
        var words = new long[each.length][];
        int mostBlocks = 0;
        for (int place = 0; place < each.length; place++) {
            words[place] = each[place].words;
            mostBlocks |= words[place].length - 1;
        }
        for (int place = 0; place < each.length; place++) {
            wanted[place] = each[place].word(keys, candidates.indexes[from + place]);
        }
        for (int half = Integer.highestOneBit(mostBlocks); half > 0; half >>>= 1) {
            for (int place = 0; place < each.length; place++) {
                int step = Math.min(half, words[place].length - 1 - below[place]);
                below[place] += step & lessMask(words[place][below[place] + step], wanted[place]);
            }
        }
        for (int place = 0; place < each.length; place++) {
            int block = below[place];
            candidates.blocks[from + place] = block + 1 < words[place].length
                            && words[place][block + 1] == wanted[place]
                    ? each[place].breakTie(block, keys, candidates.indexes[from + place], firstPositions.apply(place))
                    : block;
        }
    }

    private void searchInStep(long[] wanted, int[] blocks, int from, int until) {
        int first = below(wanted[from]);
        int last = until - from == 1 ? first : below(wanted[until - 1]);
        Arrays.fill(blocks, from, until, first);
        for (int length = last - first + 1; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            for (int place = from; place < until; place++) {
                blocks[place] += half & lessMask(words[blocks[place] + half], wanted[place]);
            }
        }
    }

    /** The last block whose word is less, or else the first. */
    private int below(long word) {
        int block = 0;
        for (int length = blockCount; length > 1; length -= length >>> 1) {
            block += (length >>> 1) & lessMask(words[block + (length >>> 1)], word);
        }
        return block;
    }

    /** Searches the fences after a block that have a key's word. */
    private int breakTie(int below, EncodedKeys keys, int key, IntFunction<byte[]> firstPositions) {
        long word = word(keys, key);
        int reach = 1;
        while (reach < blockCount - below && words[below + reach] == word) {
            reach *= 2;
        }
        return Positions.first(
                        below + 1,
                        Math.min(blockCount, below + reach),
                        block -> isAbove(block, keys, key, firstPositions))
                - 1;
    }

    private boolean isAbove(int block, EncodedKeys keys, int key, IntFunction<byte[]> firstPositions) {
        int order = fences.compareShared(block, keys, key);
        if (order != 0 || fences.length(block) > keys.length(key)) {
            return order >= 0;
        }
        return fences.length(block) == MOST_BYTES
                && Arrays.compareUnsigned(firstPositions.apply(block), keys.get(key)) > 0;
    }
}
