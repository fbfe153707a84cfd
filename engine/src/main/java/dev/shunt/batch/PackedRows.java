package dev.shunt.batch;

import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Lays each row of a batch out in a <em>word</em> and a <em>rider</em>, which a {@link RadixSort} moves together. The word starts with the
 * <em>prefix</em>: as many of the order's leading keys as are longs, and fit. The other columns and the weight go into the rider, or else into the
 * rest of the word.
 */
final class PackedRows {
    private static final int WORD_BITS = Long.SIZE - 1;

    private final int size;

    /** The columns, and then the weights. */
    private final Vector[] columns;

    private final Place[] places;

    /** How many of the order's parts are alike in rows that have one prefix. */
    final int partsInPrefix;

    /** The bits of a word that follow its prefix. */
    final int belowPrefix;

    private int freeInWord = WORD_BITS;
    private int freeInRider = Integer.SIZE;

    private record Place(BitField field, boolean inRider, int shift) {}

    private PackedRows(BatchShape shape, WeightedBatch rows) {
        size = rows.size();
        columns = rows.withWeights(shape.width());
        places = new Place[columns.length];
        List<RowOrder.Part> parts = shape.order().parts();
        int taken = 0;
        while (taken < parts.size() && tryAddToPrefix(parts.get(taken))) {
            taken++;
        }
        partsInPrefix = taken;
        belowPrefix = freeInWord;
        // Where the later of two rows wins, nothing but the prefix may decide their order.
        freeInWord = shape.combine() instanceof Combine.KeepLatest ? 0 : freeInWord;
    }

    /** Empty if the rows do not fit. Also if they are in order, or have few prefixes, as a {@link RowSorter} then need not move them. */
    static Optional<PackedRows> of(BatchShape shape, WeightedBatch rows) {
        return Optional.of(new PackedRows(shape, rows))
                .filter(packed -> packed.isShuffled() && packed.hasManyPrefixes() && packed.tryAddTheRest());
    }

    private boolean tryAddToPrefix(RowOrder.Part part) {
        if (part.column() < 0 || places[part.column()] != null) {
            return true;
        }
        if (part instanceof RowOrder.Key key && columns[key.column()] instanceof Vector.Longs longs) {
            var field = new BitField(longs, size, key.descending(), key.nullsFirst());
            places[key.column()] = field.bits <= freeInWord ? inWord(field) : null;
        }
        return places[part.column()] != null;
    }

    /** Whether the first key in which the rows differ is out of order. */
    private boolean isShuffled() {
        return Arrays.stream(places)
                .filter(Objects::nonNull)
                .anyMatch(place -> place.field.bits > 0
                        && place.shift + place.field.bits == WORD_BITS
                        && !place.field.ascends(size));
    }

    /** By Chao's estimate, from how many prefixes a sample has once, and how many twice. */
    private boolean hasManyPrefixes() {
        int step = (int) Math.sqrt(size) / 4 + 1;
        var counts = new Long2IntOpenHashMap(size / step);
        for (int row = 0; row < size; row += step) {
            long prefix = 0;
            for (Place place : places) {
                prefix |= place == null ? 0 : place.field.code(row) << place.shift;
            }
            counts.addTo(prefix, 1);
        }
        long once = counts.values().intStream().filter(count -> count == 1).count();
        long twice = counts.values().intStream().filter(count -> count == 2).count();
        return RadixSort.LEAST_REPEATS * (counts.size() + once * once / (2 * twice + 1)) >= size;
    }

    private boolean tryAddTheRest() {
        if (!Arrays.stream(columns).allMatch(each -> each instanceof Vector.Longs || each instanceof Vector.Coded)) {
            return false;
        }
        for (int column = 0; column < columns.length; column++) {
            if (places[column] == null) {
                var field = new BitField(longsOf(columns[column]), size, false, false);
                if (field.bits > Math.max(freeInWord, freeInRider)) {
                    return false;
                }
                places[column] = field.bits <= freeInRider ? inRider(field) : inWord(field);
            }
        }
        return true;
    }

    private Vector.Longs longsOf(Vector column) {
        return column instanceof Vector.Coded coded
                ? new Vector.Longs(LongForm.INTEGER, widen(coded.codes(), 0, size), null)
                : (Vector.Longs) column;
    }

    private Place inWord(BitField field) {
        freeInWord -= field.bits;
        return new Place(field, false, freeInWord);
    }

    private Place inRider(BitField field) {
        freeInRider -= field.bits;
        return new Place(field, true, freeInRider);
    }

    /** Fills an array, from its start, with the words of some rows. It may leave out the bits below one. */
    void packWords(int from, int until, long[] words, int lowestBit) {
        pack(from, until, words, place -> !place.inRider && place.shift + place.field.bits > lowestBit);
    }

    /** The same for their riders, of which the low halves count. */
    void packRiders(int from, int until, long[] riders) {
        pack(from, until, riders, Place::inRider);
    }

    private void pack(int from, int until, long[] into, Predicate<Place> wanted) {
        Arrays.fill(into, 0, until - from, 0);
        for (Place place : places) {
            if (wanted.test(place)) {
                place.field.pack(from, until, into, place.shift);
            }
        }
    }

    /** The rows that some neighbouring words and their riders stand for. */
    WeightedBatch unpack(long[] words, int[] riders, int from, int until) {
        long[] widened = freeInRider == Integer.SIZE ? null : widen(riders, from, until);
        var all = new Vector[columns.length];
        for (int column = 0; column < all.length; column++) {
            Place place = places[column];
            Vector.Longs longs = place.inRider && place.field.bits > 0
                    ? place.field.unpack(widened, 0, until - from, place.shift)
                    : place.field.unpack(words, from, until, place.shift);
            all[column] = columns[column] instanceof Vector.Coded coded
                    ? new Vector.Coded(coded.dictionary(), narrow(longs.values()))
                    : longs;
        }
        long[] weights = ((Vector.Longs) all[all.length - 1]).values();
        return new WeightedBatch(Arrays.copyOf(all, all.length - 1), weights, until - from);
    }

    private static long[] widen(int[] values, int from, int until) {
        var widened = new long[until - from];
        for (int row = 0; row < widened.length; row++) {
            widened[row] = values[from + row];
        }
        return widened;
    }

    private static int[] narrow(long[] values) {
        var narrowed = new int[values.length];
        for (int row = 0; row < narrowed.length; row++) {
            narrowed[row] = (int) values[row];
        }
        return narrowed;
    }
}
