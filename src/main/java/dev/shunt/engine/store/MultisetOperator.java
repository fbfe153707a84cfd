package dev.shunt.engine.store;

import dev.shunt.dataflow.Feed;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.storage.ShardState;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maintains an index or a check. */
final class MultisetOperator implements Operator {
    private final MultisetLayout layout;

    MultisetOperator(int space, int keyWidth, BitSet needed) {
        this.layout = new MultisetLayout(space, keyWidth, needed);
    }

    @Override
    public Feeder feeder(Feed feed, Projection projection) {
        return new RowFeeder(projection, layout::writePosition);
    }

    @Override
    public Tally newTally(byte[] key) {
        return new RowTally(key);
    }

    @Override
    public List<Change> apply(ShardState state, List<Tally> tallies, IntUnaryOperator overflowSpaces) {
        KeyMap<List<RowTally>> byKey = new KeyMap<>(tallies.size());
        for (Tally tally : tallies) {
            byKey.computeIfAbsent(tally.key(), 0, Keys.lengthOf(tally.key(), layout.keyWidth), _ -> new ArrayList<>(2))
                    .add((RowTally) tally);
        }
        List<byte[]> keys = byKey.keys();
        byte[][] heads = layout.heads(state, keys);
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
        private byte[] key;

        /** A row that came or went, and waits for one to be paired with. */
        private RowTally unpaired;

        private long unpairedCopies;

        Batch(ShardState state) {
            this.state = state;
        }

        void apply(byte[] next, byte[] stored, List<RowTally> tallies) {
            key = next;
            tallies.sort(Tally.KEY_ORDER);
            KeyHead head = new KeyHead(key, stored);
            if (head.isSpread()) {
                applyToSpread(head, tallies);
            } else {
                applyToHead(head, tallies);
            }
            reportUnpaired();
        }

        private void applyToHead(KeyHead head, List<RowTally> tallies) {
            KeyHead.writeStart(writer, 0);
            int rows = 0;
            boolean hasRow = head.next();
            for (RowTally tally : tallies) {
                byte[] position = tally.key();
                int order = 1;
                for (; hasRow && (order = head.compareTo(position)) < 0; hasRow = head.next(), rows++) {
                    head.copyRow(writer);
                }
                long before = order == 0 ? head.count() : 0;
                hasRow = order == 0 ? head.next() : hasRow;
                long after = before + tally.count();
                if (after != 0) {
                    KeyHead.writeRow(writer, position, key.length, position.length, after);
                    rows++;
                }
                report(tally, before, after);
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

        private void applyToSpread(KeyHead head, List<RowTally> tallies) {
            byte[][] stored = state.getAll(layout.space, Tally.keys(tallies));
            long rows = head.spreadRows();
            for (int index = 0; index < stored.length; index++) {
                RowTally tally = tallies.get(index);
                long before = Counts.of(stored[index]);
                long after = before + tally.count();
                Counts.store(state, layout.space, tally.key(), after);
                rows += (after == 0 ? 0 : 1) - (before == 0 ? 0 : 1);
                report(tally, before, after);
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
        private void report(RowTally tally, long before, long after) {
            long shown = Math.max(after, 0) - Math.max(before, 0);
            if (shown == 0) {
                return;
            }
            if (unpaired != null && unpairedCopies == -shown) {
                RowTally gone = shown < 0 ? tally : unpaired;
                RowTally come = shown < 0 ? unpaired : tally;
                changes.add(new Change(gone.key(), row(gone), come.key(), row(come), Math.abs(shown)));
                unpaired = null;
            } else {
                reportUnpaired();
                unpaired = tally;
                unpairedCopies = shown;
            }
        }

        private void reportUnpaired() {
            if (unpaired != null) {
                changes.add(
                        unpairedCopies > 0
                                ? Change.at(unpaired.key(), null, row(unpaired), unpairedCopies)
                                : Change.at(unpaired.key(), row(unpaired), null, -unpairedCopies));
                unpaired = null;
            }
        }

        private Object[] row(RowTally tally) {
            return layout.suffices(tally.row()) ? tally.row() : layout.row(tally.key(), key.length);
        }
    }
}
