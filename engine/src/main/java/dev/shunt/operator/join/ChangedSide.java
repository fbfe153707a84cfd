package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.Keys;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;

/** What one side's changes do to a join, as {@link JoinChanges} describes it. */
final class ChangedSide {
    /** The partners of a key with so many changes are gone through so often that counting them first costs little. */
    private static final int MANY_CHANGES = 32;

    private final JoinOperator join;
    private final SideChanges own;
    private final SideChanges other;
    private final WorkContext work;
    private final Keys keys;
    private final HeldRows held;

    /** For each key, its index among the other side's changed keys, or -1. Null if that side has not changed. */
    private final int[] otherKeys;

    private final UntouchedRows partners;

    /** If there is no condition: for each key, +1 if this side gains its first row, -1 if it loses its last, and otherwise 0. */
    private byte[] turns;

    ChangedSide(JoinOperator join, SideChanges own, SideChanges other, WorkContext work) {
        this.join = join;
        this.own = own;
        this.other = other;
        this.work = work;
        keys = own.keys();
        held = new HeldRows(join, own.side, own.rows, keys, work);
        otherKeys = other.isEmpty() ? null : KeyMerge.find(KeyMerge.rowsOf(keys), other.keys());
        partners = new UntouchedRows(other, keys, otherKeys, work);
    }

    void addTo(Stages stages) {
        boolean isLeft = own.side == join.left;
        if (otherKeys != null && isLeft && join.givesPairs()) {
            stages.then(() -> held.bySign().pairWith(otherChanges()));
        } else if (otherKeys != null && join.showsAlone(own.side)) {
            stages.then(() -> held.bySign().matchWith(otherChanges()));
        }
        if (join.showsAlone(other.side) && !join.hasCondition()) {
            stages.then(this::findTurns);
        }
        if (join.givesPairs()) {

            stages.then(() ->
                    held.partnersIn(partners, _ -> true, UntouchedRows.NO_LIMIT).flatMap(this::meet));
        } else if (isLeft) {
            stages.then(() -> held.search(partners));
        } else {
            stages.then(() -> held.partnersIn(partners, key -> turns == null || turns[key] != 0, UntouchedRows.NO_LIMIT)
                    .flatMap(this::turned));
        }
        if (join.showsAlone(own.side)) {
            stages.then(held::alone);
        }
    }

    /** The other side's changes, each with its group among {@link HeldRows#bySign}. */
    private KeyedRows otherChanges() {
        var groups = new int[other.rows.size()];
        Arrays.fill(groups, -1);
        int[] starts = other.keys().firstRows();
        for (int key = 0; key < otherKeys.length; key++) {
            if (otherKeys[key] >= 0) {
                for (int row = starts[otherKeys[key]]; row < starts[otherKeys[key] + 1]; row++) {
                    groups[row] = 2 * key + (other.rows.weights()[row] > 0 ? 1 : 0);
                }
            }
        }
        return new KeyedRows(other.rows, groups);
    }

    /** Reports numbers of pairs that are certain to be tried. It leaves out those of keys that have few changes. */
    BatchCursor countPairs(LongConsumer found) {
        if (other.side.unique || own.rows.size() - keys.size() + 1 < MANY_CHANGES) {
            return BatchCursor.NONE;
        }
        if (otherKeys != null && own.side == join.left) {
            found.accept(held.bySign().countPairs(otherChanges()));
        }
        return held.partnersIn(partners, key -> held.sizeOf(key) >= MANY_CHANGES, UntouchedRows.NO_LIMIT)
                .flatMap(untouched -> {
                    found.accept(held.countPairs(untouched));
                    return BatchCursor.NONE;
                });
    }

    private BatchCursor meet(KeyedRows untouched) {
        return join.showsAlone(other.side)
                ? new Stages().then(() -> held.pairWith(untouched)).then(() -> turned(untouched))
                : held.pairWith(untouched);
    }

    /** A key turns if all its changes have one sign, and this side has no untouched row under it. */
    private BatchCursor findTurns() {
        turns = new byte[keys.size()];
        int[] starts = keys.firstRows();
        var doubtful = new HeldRows(join, own.side, own.rows, keys, work);
        for (int key = 0; key < turns.length; key++) {
            int sign = Long.signum(own.rows.weights()[starts[key]]);
            for (int row = starts[key] + 1; row < starts[key + 1]; row++) {
                sign = Long.signum(own.rows.weights()[row]) == sign ? sign : 0;
            }
            boolean concernsNobody = other.side.unique && otherKeys != null && otherKeys[key] >= 0;
            turns[key] = (byte) (concernsNobody ? 0 : sign);
            Arrays.fill(doubtful.matched, starts[key], starts[key + 1], turns[key] == 0);
        }
        return new Stages()
                .then(() -> doubtful.search(new UntouchedRows(own, keys, Vectors.ascending(keys.size()), work)))
                .thenRun(() -> {
                    for (int key = 0; key < turns.length; key++) {
                        turns[key] = doubtful.matched[starts[key]] ? 0 : turns[key];
                    }
                });
    }

    /** The changes of those untouched rows of the other side that have gained their first match, or lost their last. */
    private BatchCursor turned(KeyedRows untouched) {
        if (turns != null) {
            return turned(untouched.rows(), row -> turns[untouched.keys()[row]]);
        }
        var values = new Vector[keys.width()];
        Arrays.setAll(values, part -> keys.columns()[part].select(untouched.keys(), untouched.size()));
        Keys few = own.side.keysOf(new WeightedBatch(values, null, untouched.size()));
        int[] changedKeys = KeyedRows.select(untouched.keys(), few.firstRows(), few.size());
        var lost = new HeldRows(join, other.side, untouched.rows(), few, work);
        var gained = new HeldRows(join, other.side, untouched.rows(), few, work);
        var steady = new HeldRows(join, other.side, untouched.rows(), few, work);
        return new Stages()
                .then(() -> lost.matchWith(changesUnder(changedKeys, -1)))
                .then(() -> gained.matchWith(changesUnder(changedKeys, 1)))
                .then(() -> {
                    for (int row = 0; row < untouched.size(); row++) {
                        steady.matched[row] = lost.matched[row] == gained.matched[row];
                    }
                    return steady.search(new UntouchedRows(own, few, changedKeys, work));
                })
                .then(() -> turned(untouched.rows(), row -> steady.matched[row] ? 0 : gained.matched[row] ? 1 : -1));
    }

    private BatchCursor turned(WeightedBatch rows, IntUnaryOperator turnOfRow) {
        int signOfGain = join.showsMatched() ? 1 : -1;
        var weights = new long[rows.size()];
        var shown = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < shown.length; row++) {
            weights[row] = rows.weights()[row] * signOfGain * turnOfRow.applyAsInt(row);
            shown[count] = row;
            count += weights[row] == 0 ? 0 : 1;
        }
        return join.alone(other.side, new WeightedBatch(rows.columns(), weights, rows.size()), shown, count, work);
    }

    /** This side's changes of one sign under some of its keys, which are numbered anew. */
    private KeyedRows changesUnder(int[] some, int sign) {
        int[] starts = keys.firstRows();
        var rows = new IntArrayList();
        var numbers = new IntArrayList();
        for (int index = 0; index < some.length; index++) {
            for (int row = starts[some[index]]; row < starts[some[index] + 1]; row++) {
                if (Long.signum(own.rows.weights()[row]) == sign) {
                    rows.add(row);
                    numbers.add(index);
                }
            }
        }
        return new KeyedRows(own.rows.select(rows.elements(), rows.size()), numbers.elements());
    }
}
