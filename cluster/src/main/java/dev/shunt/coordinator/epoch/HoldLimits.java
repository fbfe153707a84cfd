package dev.shunt.coordinator.epoch;

import dev.shunt.change.Phase;
import dev.shunt.change.Units;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.HoldLimit;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.util.Map;

/** A held version grows with the writes, for nobody knows how long. So no estimate can keep it within {@code --max-disk}, and this does. */
final class HoldLimits {
    /** The rest is for what it gains until the next checkpoint. */
    private static final double MOST_OF_THE_LIMIT = 0.9;

    /** A smaller gain is not merged with the runs that were built, and admission has counted a merge of those alone. */
    private static final double GROWTH_BEFORE_A_MERGE = 1.25;

    private static final String AFTER_A_CATCH_UP =
            "it begins again, because a write changes too many of its rows to catch up within --max-disk";

    private HoldLimits() {}

    /** The most that a version may soon take, if it has {@code taken} bytes now, of which {@code kept} stay. A merge writes those once more. */
    static long soonNeeded(long built, long taken, long kept) {
        return kept > GROWTH_BEFORE_A_MERGE * built ? Math.max(taken, 2 * kept) : taken;
    }

    /**
     * Frees those that have nearly reached their limit on some node. One that has fallen behind is built again instead, as a catch-up
     * keeps both the old rows and their retractions.
     */
    static void enforce(LeaderTerm term, CatchUps catchUps, ToWorker.Saved saved) {
        for (RunningMigration running : term.state().journal().running()) {
            long id = running.migration().id();
            long bytes = soonNeeded(
                    most(running.progress().diskBytesByNode()),
                    most(saved.bytesByNode(id)),
                    most(saved.keptBytesByNode(id)));
            running.holdLimit()
                    .map(HoldLimit::diskBytes)
                    .filter(limit -> running.phase() == Phase.HELD
                            && !running.isFreed()
                            && !running.isBeingPromoted()
                            && bytes > MOST_OF_THE_LIMIT * limit)
                    .map(limit -> running.isHeldButBehind() || catchUps.hasFallenBehind(running)
                            ? new Step.Requeue(id, AFTER_A_CATCH_UP, term.loop().wallMillis())
                            : outgrown(id, bytes, limit))
                    .ifPresent(step -> term.afterwards(term.append(step), () -> {}));
        }
    }

    private static Step outgrown(long id, long bytes, long limit) {
        String reason =
                "it came to need %s of disk while it was held, with the copy that a merge makes, and --max-disk is %s."
                        .formatted(Units.size(bytes), Units.size(limit));
        return new Step.FreeHold(
                id, reason + " So its rows were freed, and cannot be read. shunt promote builds them again");
    }

    private static long most(Map<NodeId, Long> bytes) {
        return bytes.values().stream().reduce(0L, Math::max);
    }
}
