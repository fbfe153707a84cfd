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
    /** Partners are fetched for ever more keys at once, for as long as their values turn out to be short. */
    private static final int FIRST_KEYS = 32;

    private static final int GROWTH = 32;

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
        List<Touched> keys = touched.values();
        for (int start = 0, size = FIRST_KEYS; start < keys.size(); ) {
            List<Touched> some = keys.subList(start, start + Math.min(size, keys.size() - start));
            start += some.size();
            Supervision.nextRow();
            long bytes = findUntouched(some, join.left, join.right) + findUntouched(some, join.right, join.left);
            join(some);
            size = Math.clamp(Side.MOST_FETCHED_BYTES * some.size() / Math.max(1, bytes), 1, (int)
                    Math.min(Integer.MAX_VALUE, (long) GROWTH * size));
        }
        EpochGuard.giveBack(held);
    }

    private void join(List<Touched> keys) {
        for (Touched key : keys) {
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
     * fetched for these keys at once. The rest are read only if someone asks. Returns the bytes of the long values among them.
     */
    private long findUntouched(List<Touched> some, Side side, Side other) {
        boolean searched = join.searches(side);
        List<byte[]> keys = new ArrayList<>();
        List<KeyDelta.Input> inputs = new ArrayList<>();
        for (Touched key : some) {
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
        return keys.isEmpty() ? 0 : side.fetchUntouched(state, keys, inputs);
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
