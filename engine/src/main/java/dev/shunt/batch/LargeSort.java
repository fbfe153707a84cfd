package dev.shunt.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Consolidates more rows than the processor's cache holds. It moves them through memory once, as {@link PackedRows}, into buckets by their
 * highest bits. Each bucket is then sorted, unpacked, added up and handed on while it is in the cache. See journal/bytes-of-a-backfill.md.
 */
public final class LargeSort {
    /** Fewer rows than these hold stay in the cache anyway, and packing them costs more than it saves. */
    private static final int LEAST_BUFFERS = 2;

    private static final int DIGIT_BITS = 12;
    private static final int BELOW_DIGIT = Long.SIZE - 1 - DIGIT_BITS;

    private final BatchShape shape;
    private final PackedRows packed;
    private final Sizes sizes;
    private final long[] words;
    private final int[] riders;

    private LargeSort(BatchShape shape, PackedRows packed, int size, Sizes sizes) {
        this.shape = shape;
        this.packed = packed;
        this.sizes = sizes;
        words = new long[size];
        riders = new int[size];
    }

    /** Gives what {@link BatchShape#consolidate} would, in pieces, of which some may be empty. The rows must have all their columns. */
    public static void consolidate(BatchShape shape, WeightedBatch rows, Sizes sizes, Consumer<WeightedBatch> pieces) {
        Optional<PackedRows> packed =
                rows.size() > LEAST_BUFFERS * sizes.bufferRows() ? PackedRows.of(shape, rows) : Optional.empty();
        if (packed.isPresent()) {
            new LargeSort(shape, packed.get(), rows.size(), sizes).sortInto(pieces);
        } else {
            pieces.accept(shape.consolidate(rows));
        }
    }

    private void sortInto(Consumer<WeightedBatch> pieces) {
        var bucketOfDigit = new int[1 << DIGIT_BITS];
        int[] ends = deal(bucketOfDigit, findBuckets(bucketOfDigit));
        var radix = new RadixSort(words, riders);
        int sorted = 0;
        int given = 0;
        for (int end : ends) {
            radix.sort(sorted, end);
            sorted = end;
            while (given < sorted && (sorted - given >= sizes.batchRows() || sorted == words.length)) {
                int until = Math.min(sorted, given + sizes.batchRows());
                while (until < sorted && hasPrefixOfLast(until)) {
                    until++;
                }
                pieces.accept(consolidate(given, until));
                given = until;
            }
        }
    }

    /** The leading bits of the prefix, so rows that may have one position lie in one bucket. */
    private int digitOf(long word) {
        return (int) (word >>> Math.max(BELOW_DIGIT, packed.belowPrefix));
    }

    /** Puts neighbouring digits together until they fill a bucket, and returns where each bucket starts. */
    private int[] findBuckets(int[] bucketOfDigit) {
        var rowsOfDigit = new int[bucketOfDigit.length];
        var window = new long[sizes.batchRows()];
        for (int from = 0; from < words.length; from += window.length) {
            int count = Math.min(window.length, words.length - from);
            packed.packWords(from, from + count, window, BELOW_DIGIT);
            for (int row = 0; row < count; row++) {
                rowsOfDigit[digitOf(window[row])]++;
            }
        }
        var starts = new IntArrayList(new int[] {0});
        for (int digit = 0, before = 0; digit < rowsOfDigit.length; before += rowsOfDigit[digit++]) {
            int inBucket = before - starts.topInt();
            if (inBucket > 0 && rowsOfDigit[digit] > 0 && inBucket + rowsOfDigit[digit] > sizes.scanRows()) {
                starts.add(before);
            }
            bucketOfDigit[digit] = starts.size() - 1;
        }
        return starts.toIntArray();
    }

    /** Moves each bucket's place from its start to its end. */
    private int[] deal(int[] bucketOfDigit, int[] places) {
        var someWords = new long[sizes.batchRows()];
        var someRiders = new long[someWords.length];
        for (int from = 0; from < words.length; from += someWords.length) {
            int count = Math.min(someWords.length, words.length - from);
            packed.packWords(from, from + count, someWords, 0);
            packed.packRiders(from, from + count, someRiders);
            for (int row = 0; row < count; row++) {
                int place = places[bucketOfDigit[digitOf(someWords[row])]]++;
                words[place] = someWords[row];
                riders[place] = (int) someRiders[row];
            }
        }
        return places;
    }

    private boolean hasPrefixOfLast(int place) {
        return (words[place] ^ words[place - 1]) >>> packed.belowPrefix == 0;
    }

    /** Of sorted places, which hold all rows of their prefixes. */
    private WeightedBatch consolidate(int from, int until) {
        WeightedBatch rows = packed.unpack(words, riders, from, until);
        var ofRow = new int[rows.size()];
        long leastWeight = rows.weights()[0];
        for (int row = 1; row < ofRow.length; row++) {
            ofRow[row] =
                    ofRow[row - 1] + Long.signum((words[from + row] ^ words[from + row - 1]) >>> packed.belowPrefix);
            leastWeight = Math.min(leastWeight, rows.weights()[row]);
        }
        var ranks = new Ranks(ofRow, ofRow[ofRow.length - 1] + 1);
        boolean allDiffer = ranks.count() == rows.size();
        if (allDiffer && shape.totals() == 0 && leastWeight > 0) {
            return rows;
        }
        boolean areFinal =
                allDiffer || packed.partsInPrefix == shape.order().parts().size();
        return shape.combine(rows, areFinal ? ranks : shape.order().refine(ranks, packed.partsInPrefix, rows))
                .rows();
    }
}
