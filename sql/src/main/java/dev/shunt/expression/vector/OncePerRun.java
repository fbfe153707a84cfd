package dev.shunt.expression.vector;

import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.BitSet;
import java.util.function.Function;

/** Computes a dear formula once for each run of neighbours that agree in all that it reads, as the events of a session do in its key. */
record OncePerRun(BitSet columns, Function<Batch, Vector> formula) implements Function<Batch, Vector> {
    @Override
    public Vector apply(Batch batch) {
        int size = batch.size();
        int[] repeated = Vectors.newAscending(size);
        int count = size - 1;
        for (int column = columns.nextSetBit(0);
                column >= 0 && 2 * count > size;
                column = columns.nextSetBit(column + 1)) {
            count = Vectors.keepAlikeToNext(batch.column(column), repeated, count);
        }
        if (2 * count <= size) {
            return formula.apply(batch);
        }
        var lastRows = new int[size - count];
        var runOfRow = new int[size];
        for (int row = 0, run = 0; row < size; row++) {
            runOfRow[row] = run;
            lastRows[run] = row;
            run += row - run < count && repeated[row - run] == row ? 0 : 1;
        }
        Batch distinct = batch.select(lastRows, lastRows.length);
        long longBytesBefore = distinct.longResultBytes();
        Vector results = formula.apply(distinct);
        batch.countLongResults(distinct.longResultBytes() - longBytesBefore);
        return results.select(runOfRow, size);
    }
}
