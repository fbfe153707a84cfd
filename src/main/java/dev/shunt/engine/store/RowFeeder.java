package dev.shunt.engine.store;

import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Feeds a store that keeps whole rows. {@code entryKey} writes the key of a row's entry. */
record RowFeeder(Projection projection, BiConsumer<ByteWriter, Object[]> entryKey) implements Feeder {
    @Override
    public void add(Change change, KeyMap<Tally> tallies, ByteWriter scratch) {
        long removed = projection.weight(change.before());
        long added = change.affects(projection.weightMask()) ? projection.weight(change.after()) : removed;
        Object[] before = removed == 0 ? null : projection.project(change.before());
        Object[] after = null;
        if (added != 0) {
            after = before == null ? projection.project(change.after()) : projection.projectAfter(change, before);
        }
        if (removed == added && Arrays.equals(before, after)) {
            return;
        }
        if (before != null) {
            count(before, -removed * change.count(), tallies, scratch);
        }
        if (after != null) {
            count(after, added * change.count(), tallies, scratch);
        }
    }

    @Override
    public void add(Batch rows, BatchProjection batches, TallySink sink) {
        Batch passed = batches.filter(rows);
        long[] weights = batches.weights(passed);
        Vector[] columns = batches.columns(passed, 0, projection.width());
        var row = new Object[columns.length];
        var tally = new ByteWriter();
        for (int index = 0; index < passed.size(); index++) {
            if (weights[index] != 0) {
                for (int column = 0; column < row.length; column++) {
                    row[column] = columns[column].get(index);
                }
                tally.reset();
                entryKey.accept(tally, row);
                int keyLength = tally.size();
                tally.writeSignedVarLong(weights[index]);
                sink.add(tally, keyLength);
            }
        }
    }

    private void count(Object[] row, long copies, KeyMap<Tally> tallies, ByteWriter scratch) {
        scratch.reset();
        entryKey.accept(scratch, row);
        ((RowTally) tallies.computeIfAbsent(scratch.array(), 0, scratch.size(), RowTally::new)).add(row, copies);
    }
}
