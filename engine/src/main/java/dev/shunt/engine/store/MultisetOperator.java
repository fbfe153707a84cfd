package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.expression.Expression;
import dev.shunt.operator.BatchInput;
import dev.shunt.storage.ShardState;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maintains an index or a check. */
final class MultisetOperator implements Operator {
    private final MultisetLayout layout;

    private final int partitionWidth;

    /** Whether an input retracts what another gives. Otherwise no row's count can fall below zero. */
    private final boolean mayOweRows;

    MultisetOperator(Store.Derived store, BitSet needed) {
        this.layout = new MultisetLayout(store.id(), store.keyColumns().size(), needed);
        this.partitionWidth = store.partitionWidth();
        this.mayOweRows =
                store.inputs().stream().anyMatch(input -> !input.flow().copies().equals(Expression.ONE));
    }

    @Override
    public List<BatchInput> batchInputs(List<StoreInput> inputs) {
        return RowBatchInput.of(inputs, layout, partitionWidth, List.of());
    }

    @Override
    public CompiledInput compiledInput(StoreInput input, Projection projection) {
        return new CompiledRowInput(projection, layout::writePosition);
    }

    @Override
    public PartialAggregate newPartial(byte[] key) {
        return new RowPartial(key);
    }

    @Override
    public List<Change> apply(ShardState state, List<PartialAggregate> partials, IntUnaryOperator overflowSpaces) {
        KeyMap<List<RowPartial>> byKey = new KeyMap<>(partials.size());
        for (PartialAggregate partial : partials) {
            byKey.computeIfAbsent(
                            partial.key(), 0, Keys.lengthOf(partial.key(), layout.keyWidth), _ -> new ArrayList<>(2))
                    .add((RowPartial) partial);
        }
        List<byte[]> keys = byKey.keys();
        byte[][] heads = state.getAll(layout.space, keys);
        Batch batch = new Batch(state);
        for (int index = 0; index < heads.length; index++) {
            batch.apply(keys.get(index), heads[index], byKey.values().get(index));
        }
        return batch.changes;
    }

    private final class Batch {
        private final ShardState state;
        private final ByteWriter writer = new ByteWriter(2 * KeyHead.MOST_BYTES);
        private final List<Change> changes = new ArrayList<>();
        /** Null if the store has none, or it cannot matter. */
        private final SegmentCursor segment;

        private byte[] key;

        /** A row that came or went, and waits for one to be paired with. */
        private RowPartial unpaired;

        private long unpairedCopies;

        Batch(ShardState state) {
            this.state = state;
            this.segment = mayOweRows ? layout.segment(state, false) : null;
        }

        void apply(byte[] next, byte[] stored, List<RowPartial> partials) {
            key = next;
            partials.sort(PartialAggregate.KEY_ORDER);
            KeyHead head = new KeyHead(key, stored);
            if (head.isSpread()) {
                applyToSpread(head, partials);
            } else {
                applyToHead(head, partials);
            }
            reportUnpaired();
        }

        private void applyToHead(KeyHead head, List<RowPartial> partials) {
            KeyHead.writeStart(writer, 0);
            int rows = 0;
            boolean hasRow = head.next();
            for (RowPartial partial : partials) {
                byte[] position = partial.key();
                int order = 1;
                for (; hasRow && (order = head.compareTo(position)) < 0; hasRow = head.next(), rows++) {
                    head.copyRow(writer);
                }
                long before = order == 0 ? head.count() : 0;
                hasRow = order == 0 ? head.next() : hasRow;
                long after = Math.addExact(before, partial.count());
                if (after != 0) {
                    KeyHead.writeRow(writer, position, key.length, position.length, after);
                    rows++;
                }
                report(partial, before, after);
            }
            for (; hasRow; hasRow = head.next(), rows++) {
                head.copyRow(writer);
            }
            if (rows > 1 && writer.size() > KeyHead.MOST_BYTES) {
                spread(rows);
            }
            storeHead(rows);
        }

        private void spread(int rows) {
            KeyHead full = new KeyHead(key, writer.toByteArray());
            while (full.next()) {
                Counts.store(state, layout.space, full.position(), full.count());
            }
            KeyHead.writeStart(writer, rows);
        }

        private void applyToSpread(KeyHead head, List<RowPartial> partials) {
            byte[][] stored = state.getAll(layout.space, PartialAggregate.keys(partials));
            long rows = head.spreadRows();
            for (int index = 0; index < stored.length; index++) {
                RowPartial partial = partials.get(index);
                long before = Counts.of(stored[index]);
                long after = Math.addExact(before, partial.count());
                Counts.store(state, layout.space, partial.key(), after);
                rows += (after == 0 ? 0 : 1) - (before == 0 ? 0 : 1);
                report(partial, before, after);
            }
            if (rows != head.spreadRows()) {
                KeyHead.writeStart(writer, rows);
                storeHead(rows);
            }
        }

        private void storeHead(long rows) {
            if (rows == 0) {
                state.delete(layout.space, key);
            } else {
                state.put(layout.space, key, writer.toByteArray());
            }
        }

        /**
         * An update arrives as a delete and an insert. In the order of their bytes the two are mostly neighbours, so
         * they are paired again. Any pairing within one key is right; a good one lets the change stop sooner.
         */
        private void report(RowPartial partial, long before, long after) {
            long shown = after - before;
            if (mayOweRows && (before < 0 || after < 0)) {
                long built = builtCopies(partial.key());
                shown = Math.max(Math.addExact(built, after), 0) - Math.max(built + before, 0);
            }
            if (shown == 0) {
                return;
            }
            if (unpaired != null && unpairedCopies == -shown) {
                RowPartial gone = shown < 0 ? partial : unpaired;
                RowPartial come = shown < 0 ? unpaired : partial;
                changes.add(new Change(come.key(), row(gone), row(come), Math.abs(shown)));
                unpaired = null;
            } else {
                reportUnpaired();
                unpaired = partial;
                unpairedCopies = shown;
            }
        }

        /** A segment's weights are positive, so it matters only where the store's own count is negative. */
        private long builtCopies(byte[] position) {
            if (segment == null) {
                return 0;
            }
            segment.seek(position);
            return segment.isWithin(position) ? segment.weight() : 0;
        }

        private void reportUnpaired() {
            if (unpaired != null) {
                changes.add(
                        unpairedCopies > 0
                                ? new Change(unpaired.key(), null, row(unpaired), unpairedCopies)
                                : new Change(unpaired.key(), row(unpaired), null, -unpairedCopies));
                unpaired = null;
            }
        }

        private Object[] row(RowPartial partial) {
            return layout.suffices(partial.row()) ? partial.row() : layout.row(partial.key(), key.length);
        }
    }
}
