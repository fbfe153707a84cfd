package dev.shunt.operator.group;

import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Map;

/**
 * Finds a MINIMUM or MAXIMUM after some additions. It is most often the old one or the most extreme addition, and the store is probed
 * again only for the other groups.
 */
record NewExtremes(
        GroupParts parts, GroupColumns columns, Map<String, Trace> added, Map<String, Trace> after, WorkContext work) {
    /** Replaces the part's old values in these groups' columns. Returns false if the values are too long for so many keys. */
    boolean update(GroupParts.Part part, Keys keys, Vector[] groups) {
        int column = part.columns()[0];
        int size = keys.size();
        Vector old = groups[column];
        KeyedCursor cursor = added.get(part.name()).lookupFirst(keys, 1, columns.storedColumns(part), work);
        WeightedBatch first = columns.metNegatives() ? null : cursor.next();
        if (first == null || first.size() == 0 || cursor.finishedKeys() < size) {
            return columns.fetch(part, after.get(part.name()), keys, groups);
        }
        Vector additions = first.columns()[parts.keyWidth()];
        int[] keyOfRow = cursor.keyIndexes();
        int direction = parts.kindOfColumn(column) == Accumulator.Kind.MAXIMUM ? -1 : 1;
        // Among the old values, then the additions, then those that are probed.
        int[] places = Vectors.newAscending(size);
        var doubtful = new int[size];
        int count = 0;
        for (int row = 0; row < first.size(); row++) {
            int key = keyOfRow[row];
            if (row > 0 && keyOfRow[row - 1] == key) {
                continue;
            }
            int order = old.isNull(key) ? -1 : direction * Integer.signum(KeyOrder.compare(additions, row, old, key));
            if (order < 0 && first.weights()[row] > 0) {
                places[key] = size + row;
            } else if (order <= 0) {
                places[key] = size + first.size() + count;
                doubtful[count++] = key;
            }
        }
        var probed = new Vector[groups.length];
        probed[column] = old;
        if (count > 0 && !columns.fetch(part, after.get(part.name()), keys.select(doubtful, count), probed)) {
            return false;
        }
        groups[column] = Vectors.concatenate(
                        new Vector[] {old, additions, probed[column]}, new int[] {size, first.size(), count})
                .select(places, size);
        return true;
    }
}
