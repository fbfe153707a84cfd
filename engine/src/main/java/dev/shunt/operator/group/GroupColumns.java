package dev.shunt.operator.group;

import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.Totals;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Projected;
import dev.shunt.operator.group.GroupParts.Part;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Map;

/** Gathers the wanted columns of some groups from the traces that hold them. The first accumulator is always among them. */
final class GroupColumns {
    /** Of one trace, for all the groups of a batch. */
    static final long MOST_BYTES = 4 << 20;

    private static final Vector NULLS = Vector.repeating(null);

    private final GroupParts parts;
    private final BitSet wanted;
    private final WorkContext work;
    private final int keyWidth;
    private boolean metNegatives;

    GroupColumns(GroupParts parts, BitSet wanted, WorkContext work) {
        this.parts = parts;
        this.work = work;
        this.keyWidth = parts.keyWidth();
        this.wanted = wanted.get(0, parts.width());
        this.wanted.set(keyWidth);
    }

    boolean needs(Part part) {
        return part.hasAny(wanted);
    }

    /** @param groups a row for each, in order, which starts with its key */
    Keys keysOf(WeightedBatch groups) {
        return Keys.ofSorted(parts.keyOrder(), keyWidth, groups);
    }

    /** The columns of these groups' rows, with only the key filled in. */
    Vector[] start(WeightedBatch groups) {
        var row = new Vector[parts.width()];
        for (int column = 0; column < keyWidth; column++) {
            row[column] = CanonicalValues.of(groups.columns()[column], groups.size());
        }
        return row;
    }

    /** The columns of a part's trace that hold wanted accumulators. */
    BitSet storedColumns(Part part) {
        var stored = new BitSet();
        for (int place = 0; place < part.columns().length; place++) {
            stored.set(keyWidth + place, isWanted(part.columns()[place]));
        }
        return stored;
    }

    private boolean isWanted(int column) {
        return column >= 0 && wanted.get(column);
    }

    void copy(Part part, WeightedBatch stored, Vector[] into) {
        for (int place = 0; place < part.columns().length; place++) {
            if (isWanted(part.columns()[place])) {
                into[part.columns()[place]] = stored.columns()[keyWidth + place];
            }
        }
    }

    /** The wanted accumulators that are not filled in. */
    BitSet missing(Vector[] row) {
        var missing = new BitSet();
        for (int column = keyWidth; column < row.length; column++) {
            missing.set(column, row[column] == null && wanted.get(column));
        }
        return missing;
    }

    /** Returns false if the values are too long for so many keys. */
    boolean fetchMissing(Map<String, Trace> state, Keys keys, Vector[] into) {
        BitSet missing = missing(into);
        for (int column = missing.nextSetBit(0); column >= 0; column = missing.nextSetBit(column + 1)) {
            into[column] = parts.kindOfColumn(column).keepsValues() ? NULLS : Totals.ZEROS;
        }
        for (Map.Entry<String, Trace> held : state.entrySet()) {
            Part part = parts.named(held.getKey());
            if (part.hasAny(missing) && part.name().equals(held.getKey()) && !fetch(part, state, keys, into)) {
                return false;
            }
        }
        return true;
    }

    /** The same for one part, which the state has. */
    boolean fetch(Part part, Map<String, Trace> state, Keys keys, Vector[] into) {
        if (part.percentile().isEmpty()) {
            return fetch(part, state.get(part.name()), keys, into);
        }
        into[part.columns()[0]] = new Percentiles(part, state, work).of(keys);
        return into[part.columns()[0]] != null;
    }

    /** The same for one trace. A key that it lacks gets totals of 0, or NULL. */
    boolean fetch(Part part, Trace trace, Keys keys, Vector[] into) {
        BitSet stored = storedColumns(part);
        KeyedCursor found = part.isTotals()
                ? trace.lookup(keys, stored, work)
                : Projected.ofKeyed(trace.lookupFirst(keys, 1, stored, work), this::noteNegatives);
        var absent = new Vector[trace.shape().width()];
        for (int column = stored.nextSetBit(0); column >= 0; column = stored.nextSetBit(column + 1)) {
            absent[column] = part.isTotals() ? Totals.ZEROS : NULLS;
        }
        var pieces = new ArrayList<WeightedBatch>();
        pieces.add(new WeightedBatch(absent, GroupInput.ONES, 1));
        var places = new int[keys.size()];
        int count = 0;
        long bytes = 0;
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {

            if (rows.size() > 0) {
                bytes += count == 0 ? 0 : rows.heapBytes();
                if (bytes > MOST_BYTES) {
                    return false;
                }
                int[] keyIndexes = found.keyIndexes();
                for (int row = 0; row < rows.size(); row++) {
                    places[keyIndexes[row]] = ++count;
                }
                pieces.add(rows);
            }
        }
        copy(
                part,
                count == 0 || pieces.getLast().size() == places.length
                        ? pieces.getLast()
                        : trace.shape().concatenate(pieces).select(places, places.length),
                into);
        return true;
    }

    private WeightedBatch noteNegatives(WeightedBatch rows) {
        metNegatives |= rows.hasNegativeWeight();
        return rows;
    }

    /** Whether any value that was retracted more often than it was fed lay before an extreme that has been fetched. */
    boolean metNegatives() {
        return metNegatives;
    }

    /** Whether each group has a row. */
    boolean[] exist(Vector[] row, int size) {
        var exist = new boolean[size];
        Totals.flagNonZero(row[keyWidth], exist);
        return exist;
    }

    /** Gives the totals their types, in place. */
    Vector[] shown(Vector[] row, int size) {
        for (int column = keyWidth; column < row.length; column++) {
            if (row[column] != null) {
                row[column] = switch (parts.kindOfColumn(column)) {
                    case BIGINT_TOTAL -> CanonicalValues.integerTotals(row[column], size);
                    case NUMERIC_TOTAL -> CanonicalValues.numericTotals(row[column], size);
                    case MINIMUM, MAXIMUM, PERCENTILE -> row[column];
                };
            }
        }
        return row;
    }
}
