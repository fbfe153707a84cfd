package dev.shunt.engine.store;

import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Projection;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Feeds a store that keeps whole rows. {@code entryKey} writes the key of a row's entry. */
record CompiledRowInput(Projection projection, BiConsumer<ByteWriter, Object[]> entryKey) implements CompiledInput {
    @Override
    public void add(Change change, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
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
            count(before, Math.multiplyExact(-removed, change.count()), partials, scratch);
        }
        if (after != null) {
            count(after, Math.multiplyExact(added, change.count()), partials, scratch);
        }
    }

    private void count(Object[] row, long copies, KeyMap<PartialAggregate> partials, ByteWriter scratch) {
        scratch.reset();
        entryKey.accept(scratch, row);
        ((RowPartial) partials.computeIfAbsent(scratch.array(), 0, scratch.size(), RowPartial::new)).add(row, copies);
    }
}
