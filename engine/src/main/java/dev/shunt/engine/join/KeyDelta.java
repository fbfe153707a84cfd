package dev.shunt.engine.join;

import dev.shunt.algebra.JoinKind;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The changes of one pass for one join key.
 *
 * <p>Each side is its changes plus its untouched rows, and an untouched row counts as a change from itself to itself.
 * Two changes join into one: old row with old row, and new with new. Summed over all pairs that is exactly the new join
 * less the old. Two untouched rows give nothing, so a side's untouched rows are read only if the other side changed.
 */
final class KeyDelta {
    private static final int BEFORE = 1;
    private static final int AFTER = 2;
    private static final int BOTH = BEFORE | AFTER;

    /** Their partners are gone through so often that once more costs little. */
    private static final int MANY_CHANGES = 32;

    /** One side's part of a join key. */
    static final class Input {
        List<Change> changes = List.of();
        Bucket untouched = Bucket.EMPTY;

        /** The times, of BEFORE and AFTER, at which some change has a row. */
        private int present;

        void add(Change change) {
            if (changes.isEmpty()) {
                changes = new ArrayList<>(1);
            }
            changes.add(change);
            present |= times(change.before() != null, change.after() != null);
        }
    }

    private final Pass pass;

    private final Input outer;
    private final Input inner;
    private final Consumer<Change> output;

    private int pairsUncounted;

    KeyDelta(Pass pass, Input outer, Input inner, Consumer<Change> output) {
        this.pass = pass;

        this.outer = outer;
        this.inner = inner;
        this.output = output;
    }

    void run() {
        if (pass.givesPairs() && Math.max(outer.changes.size(), inner.changes.size()) >= MANY_CHANGES) {
            foreseePairs();
        }
        for (Change change : outer.changes) {

            joinChanged(change);
        }
        if (untouchedMayChange()) {
            try (Bucket.Cursor rows = outer.untouched.cursor()) {
                for (Bucket.Copies next = rows.next(); next != null; next = rows.next()) {

                    joinUntouched(next.row(), next.count());
                }
            }
        }
    }

    /** Counting a hot key's pairs takes no time, and making them until the limit is reached takes seconds. */
    private void foreseePairs() {
        long meeting = outer.changes.stream()
                .filter(change -> (times(change.before() != null, change.after() != null) & inner.present) != 0)
                .count();
        long pairs = meeting * inner.changes.size();
        EpochGuard.foreseeRows(pairs);
        pairs = foreseePairs(pairs, outer.changes.size(), inner.untouched);
        foreseePairs(pairs, inner.changes.size(), outer.untouched);
    }

    private static long foreseePairs(long earlier, int changes, Bucket partners) {
        long pairs = earlier;
        if (changes >= MANY_CHANGES) {
            try (Bucket.Cursor rows = partners.cursor()) {
                while (rows.next() != null) {
                    Supervision.nextRow();
                    pairs += changes;
                    EpochGuard.foreseeRows(pairs);
                }
            }
        }
        return pairs;
    }

    /** Where only existence counts, the outer side is left unread unless the key gains or loses its last partner. */
    private boolean untouchedMayChange() {
        if (inner.changes.isEmpty()) {
            return false;
        }
        return pass.givesPairs() || pass.condition() != null || (inner.present != BOTH && inner.untouched.isEmpty());
    }

    private void joinChanged(Change change) {
        Object[] before = change.before();
        Object[] after = change.after();
        long count = change.count();
        int matched = meetChanges(change);
        if (pass.givesPairs()) {
            try (Bucket.Cursor rows = inner.untouched.cursor()) {
                for (Bucket.Copies next = rows.next(); next != null; next = rows.next()) {
                    matched |= emitPair(change, Change.none(next.row(), next.count()));
                }
            }
        } else {
            matched = searchUntouched(before, after, matched);
        }
        emitAlone(before, after, matched, count);
    }

    private void joinUntouched(Object[] row, long count) {
        int matched = meetChanges(Change.none(row, count));
        if (pass.kind() != JoinKind.INNER && (matched == BEFORE || matched == AFTER)) {
            // Any untouched partner is there at both times.
            boolean alwaysMatched = searchUntouched(row, null, 0) != 0;
            if (!alwaysMatched) {
                emitAlone(row, row, matched, count);
            }
        }
    }

    /** Joins with the inner side's changes, and returns the times at which one of them matched. */
    private int meetChanges(Change outerChange) {
        Object[] before = outerChange.before();
        Object[] after = outerChange.after();
        int possible = times(before != null, after != null) & inner.present;
        if (possible == 0 || (!pass.givesPairs() && pass.condition() == null)) {
            return possible;
        }
        int matched = 0;
        for (Change change : inner.changes) {
            if (pass.givesPairs()) {
                matched |= emitPair(outerChange, change);
            } else {
                countPair();
                matched |= times(pass.matches(before, change.before()), pass.matches(after, change.after()));
                if (matched == possible) {
                    break;
                }
            }
        }
        return matched;
    }

    /** Adds the times at which an untouched inner row matches, reading no further than it must. */
    private int searchUntouched(Object[] before, Object[] after, int known) {
        int possible = times(before != null, after != null);
        int matched = known;
        try (Bucket.Cursor rows = inner.untouched.cursor()) {
            while (matched != possible) {
                Bucket.Copies next = rows.next();
                if (next == null) {
                    break;
                }
                countPair();
                matched |= times(pass.matches(before, next.row()), pass.matches(after, next.row()));
            }
        }
        return matched;
    }

    private void emitAlone(Object[] before, Object[] after, int matched, long count) {
        emit(
                before != null && pass.givesAlone((matched & BEFORE) != 0) ? pass.alone(before) : null,
                after != null && pass.givesAlone((matched & AFTER) != 0) ? pass.alone(after) : null,
                count);
    }

    /** Returns the times at which the two match. Where both stay, the new row is the old one with what differs. */
    private int emitPair(Change first, Change second) {
        countPair();
        long count = Math.multiplyExact(first.count(), second.count());
        Object[] before = pass.pair(first.before(), second.before());
        if (before == null || first.after() == null || second.after() == null) {
            return emit(before, pass.pair(first.after(), second.after()), count);
        }
        Object[] after = Arrays.copyOf(before, before.length);
        long changed = pass.update(after, first, second);
        if (!pass.holds(after)) {
            return emit(before, null, count);
        }
        output.accept(new Change(null, before, after, count, changed));
        return BOTH;
    }

    /** Returns the times at which there is a row. */
    private int emit(Object[] before, Object[] after, long count) {
        int present = times(before != null, after != null);
        if (present != 0) {
            output.accept(new Change(null, before, after, count));
        }
        return present;
    }

    /** Only keys with many pairs are counted, and only those can hold up an epoch. */
    private void countPair() {
        Supervision.nextRow();
        if (++pairsUncounted == EpochGuard.ROWS_BETWEEN_COUNTS) {
            EpochGuard.countRows(pairsUncounted);
            pairsUncounted = 0;
        }
    }

    private static int times(boolean before, boolean after) {
        return (before ? BEFORE : 0) | (after ? AFTER : 0);
    }
}
