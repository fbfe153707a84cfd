package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.dataflow.Source;
import dev.shunt.operator.Sequence;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One epoch's changes of a {@link Source.Joined}.
 *
 * <p>In an epoch, a side has rows that are retracted, rows that are inserted, and untouched rows. A changed row meets the other side's
 * untouched rows, and its changed rows of the same sign: old with old, and new with new. So no pair is made that never existed, and an
 * update reads its partners once. An untouched row changes by itself only if it gains its first match, or loses its last.
 */
record JoinChanges(JoinOperator join, SideChanges left, SideChanges right, WorkContext work) implements Derivation {
    @Override
    public BatchCursor prepare() {
        return Sequence.inTurn(left::load, right::load);
    }

    @Override
    public BatchCursor derive() {
        var sides = new ArrayList<ChangedSide>();
        if (!left.isEmpty()) {
            sides.add(new ChangedSide(join, left, right, work));
        }
        if (!right.isEmpty()) {
            sides.add(new ChangedSide(join, right, left, work));
        }
        var stages = new Stages();
        if (join.givesPairs()) {
            // Counting a hot key's pairs takes no time, and making them until the epoch's limit is reached takes
            // seconds.
            var pairs = new AtomicLong();
            for (ChangedSide side : sides) {
                stages.then(() -> side.countPairs(more -> work.foreseeSteps(pairs.addAndGet(more))));
            }
        }
        sides.forEach(side -> side.addTo(stages));
        return stages;
    }
}
