package dev.shunt.coordinator.epoch;

import dev.shunt.change.Budget;
import dev.shunt.change.Phase;
import dev.shunt.change.Units;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;

/** A held version grows with the writes, for nobody knows how long. So no estimate can keep it within {@code --max-disk}, and this does. */
final class HoldLimits {
    /** The rest is for what it gains until the next checkpoint. */
    private static final double MOST_OF_THE_LIMIT = 0.9;

    private HoldLimits() {}

    /** Rolls back those that have nearly reached their limit on some node. */
    static void enforce(LeaderTerm term, ToWorker.Saved saved) {
        for (RunningMigration running : term.state().journal().running()) {
            long id = running.migration().id();
            long bytes = saved.bytesByNode(id).values().stream().reduce(0L, Math::max);
            running.migration()
                    .options()
                    .budget()
                    .flatMap(Budget::diskBytes)
                    .filter(limit -> running.phase() == Phase.HELD && bytes > MOST_OF_THE_LIMIT * limit)
                    .map(limit ->
                            "it grew to %s of disk while it was held, and --max-disk is %s. Apply it again with a larger limit"
                                    .formatted(Units.size(bytes), Units.size(limit)))
                    .ifPresent(reason -> term.afterwards(
                            term.append(
                                    new Step.RollBack(id, reason, term.loop().wallMillis())),
                            () -> {}));
        }
    }
}
