package dev.shunt.engine.store;

import dev.shunt.dataflow.Feed;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.Projection;
import dev.shunt.storage.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Maintains an index or a check. */
final class MultisetOperator implements Operator {
    static final Comparator<Tally> KEY_ORDER = (first, second) -> Arrays.compareUnsigned(first.key(), second.key());

    private final MultisetLayout layout;
    private final int keyWidth;

    MultisetOperator(int space, int keyWidth, BitSet needed) {
        this.layout = new MultisetLayout(space, keyWidth, needed);
        this.keyWidth = keyWidth;
    }

    @Override
    public Feeder feeder(Feed feed, Projection projection) {
        return new RowFeeder(projection, layout::writeEntryKey);
    }

    @Override
    public Tally newTally(byte[] key) {
        return new RowTally(key);
    }

    /**
     * An update arrives as a delete and an insert. In key order the two are mostly neighbours, so they are paired
     * again. Any pairing within one key is right; a good one lets the change stop sooner.
     */
    @Override
    public List<Change> apply(ShardState state, List<Tally> tallies, IntUnaryOperator overflowSpaces) {
        tallies.sort(KEY_ORDER);
        byte[][] stored =
                state.getAll(layout.space(), tallies.stream().map(Tally::key).toList());
        List<Change> changes = new ArrayList<>(stored.length);
        for (int index = 0; index < stored.length; index++) {
            RowTally tally = (RowTally) tallies.get(index);
            long before = Counts.of(stored[index]);
            long after = before + tally.count();
            Counts.store(state, layout.space(), tally.key(), after);
            long shown = Math.max(after, 0) - Math.max(before, 0);
            if (shown != 0) {
                append(changes, tally.key(), shown);
            }
        }
        return changes;
    }

    private void append(List<Change> changes, byte[] key, long copies) {
        Object[] row = layout.row(key);
        long count = Math.abs(copies);
        if (changes.isEmpty() || !completes(changes.getLast(), key, copies)) {
            changes.add(copies > 0 ? Change.at(key, null, row, count) : Change.at(key, row, null, count));
        } else if (copies > 0) {
            Change delete = changes.removeLast();
            changes.add(new Change(delete.beforeAt(), delete.before(), key, row, count));
        } else {
            Change insert = changes.removeLast();
            changes.add(new Change(key, row, insert.afterAt(), insert.after(), count));
        }
    }

    private boolean completes(Change half, byte[] key, long copies) {
        if (half.count() != Math.abs(copies) || (copies > 0 ? half.after() : half.before()) != null) {
            return false;
        }
        byte[] other = half.beforeAt();
        int length = Keys.lengthOf(key, keyWidth);
        return other.length >= length && Arrays.equals(key, 0, length, other, 0, length);
    }
}
