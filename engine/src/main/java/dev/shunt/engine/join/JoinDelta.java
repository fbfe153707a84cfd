package dev.shunt.engine.join;

import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sorts one epoch's changes of a join's sides by join key, and fetches the untouched rows that each key needs. */
final class JoinDelta {
    private final Join join;
    private final StateReader state;

    private final Consumer<Change> output;
    private final KeyMap<Touched> touched;
    private long held;

    JoinDelta(Join join, StateReader state, Consumer<Change> output, int changes) {
        this.touched = new KeyMap<>(changes);

        this.join = join;
        this.state = state;
        this.output = output;
    }

    void run(List<Change> leftChanges, List<Change> rightChanges) {
        collect(join.left, leftChanges);
        collect(join.right, rightChanges);
        findUntouched(join.left, join.right);
        findUntouched(join.right, join.left);
        for (Touched key : touched.values()) {
            try (Bucket _ = key.left.untouched;
                    Bucket _ = key.right.untouched) {
                for (Pass pass : join.passes) {
                    KeyDelta.Input outer = pass.exchanged() ? key.right : key.left;
                    KeyDelta.Input inner = pass.exchanged() ? key.left : key.right;
                    new KeyDelta(pass, outer, inner, output).run();
                }
            }
            // The rows of every key would otherwise stay in memory until the last is done.
            key.left.untouched = null;
            key.right.untouched = null;
        }
        EpochGuard.giveBack(held);
    }

    private void collect(Side side, List<Change> changes) {
        for (Change stored : changes) {
            Supervision.nextRow();
            Change change = side.change(stored);
            if (change == null) {
                continue;
            }
            if (change != stored) {
                held += hold(change.before(), stored.before()) + hold(change.after(), stored.after());
            }
            byte[] position = change.position();
            int length = side.unique ? position.length : Keys.lengthOf(position, join.keyWidth);
            inputOf(touched.computeIfAbsent(position, 0, length, Touched::new), side)
                    .add(change);
        }
    }

    /** Counts the long values that a side has computed, beyond those of the stored row. */
    private static long hold(Object[] computed, Object[] stored) {
        long bytes = LongValues.bytesIn(computed);
        bytes = bytes == 0 ? 0 : Math.max(0, bytes - LongValues.bytesIn(stored));
        EpochGuard.hold(bytes);
        return bytes;
    }

    /**
     * A unique side that changed has no other row. Where the other side changed, the rows will be needed, and are
     * fetched for all keys at once. The rest are read only if someone asks.
     */
    private void findUntouched(Side side, Side other) {
        boolean searched = join.searches(side);
        List<byte[]> keys = new ArrayList<>();
        List<KeyDelta.Input> inputs = new ArrayList<>();
        for (Touched key : touched.values()) {
            KeyDelta.Input input = inputOf(key, side);
            if (side.unique && !input.changes.isEmpty()) {
                continue;
            }
            boolean needed = !inputOf(key, other).changes.isEmpty();
            if (needed && side.fetchable) {
                keys.add(key.key);
                inputs.add(input);
            } else if (needed || searched) {
                input.untouched = Bucket.untouchedBy(input.changes, side, state, key.key);
            }
        }
        if (!keys.isEmpty()) {
            side.fetchUntouched(state, keys, inputs);
        }
    }

    private KeyDelta.Input inputOf(Touched key, Side side) {
        return side == join.left ? key.left : key.right;
    }

    private static final class Touched {
        private final byte[] key;
        private final KeyDelta.Input left = new KeyDelta.Input();
        private final KeyDelta.Input right = new KeyDelta.Input();

        Touched(byte[] key) {
            this.key = key;
        }
    }
}
