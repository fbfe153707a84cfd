package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.Publication;
import dev.shunt.rehearsal.WrongView;
import dev.shunt.value.Since;
import java.util.Optional;

/**
 * Marks a queued migration that had begun, and has lost what it built. It was admitted, so it begins again.
 *
 * @param reason for people
 * @param failedRehearsal present if its plan gave wrong rows, so that the next must take precautions
 * @param awaitsAgreement whether it must wait until all leaders of shards have the same semantics
 * @param after the end of the log then. It holds any write that was too much for the migration's stores
 * @param generation the first in which the shards have nothing of the earlier plan
 * @param allowedRowsPerSecond its pace, if it had one and is not to get a new one
 * @param windowEndsAtMillis present if it had a window
 * @param holdLimit present if it is a hold that keeps its limit on disk
 * @param holdRebuild present if it is a hold that had been ready
 */
public record Restart(
        String reason,
        boolean awaitsAgreement,
        Optional<WrongView> failedRehearsal,
        CommitPoint after,
        long generation,
        Optional<Double> allowedRowsPerSecond,
        Optional<Long> windowEndsAtMillis,
        @Since(5) Optional<HoldLimit> holdLimit,
        @Since(5) Optional<HoldRebuild> holdRebuild) {

    /** A conversion imports its journal at feature level 4, where only the reason can say that a hold had been ready. */
    private static final String HELD_BEFORE_A_CONVERSION = "it was held, and is built again after an upgrade";

    /** Its budget stays in its request. */
    public static Restart afterAConversion(boolean wasHeld) {
        return new Restart(
                wasHeld ? HELD_BEFORE_A_CONVERSION : "it begins again after an upgrade",
                false,
                Optional.empty(),
                CommitPoint.START,
                0,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** The same as {@link #holdRebuild}, but after a conversion too. */
    Optional<HoldRebuild> purposeOfHold() {
        return reason.equals(HELD_BEFORE_A_CONVERSION) ? Optional.of(HoldRebuild.TO_BE_HELD) : holdRebuild;
    }

    /** Whether it is of a hold that was freed. That has outgrown all that was judged when it was admitted. */
    public boolean isForAPromotion() {
        return holdRebuild.equals(Optional.of(HoldRebuild.TO_BE_PROMOTED));
    }

    /** The hold then begins without building anything. */
    Restart freed(String why) {
        return new Restart(
                reason,
                awaitsAgreement,
                failedRehearsal,
                after,
                generation,
                allowedRowsPerSecond,
                windowEndsAtMillis,
                holdLimit.map(limit -> new HoldLimit(limit.diskBytes(), Optional.of(why))),
                Optional.of(HoldRebuild.TO_BE_HELD));
    }

    /** What is left of its window, if that can still be kept. Later migrations must then leave it room. */
    public Optional<Long> windowLeft(long nowMillis, double upperSeconds) {
        return windowEndsAtMillis.map(end -> end - nowMillis).filter(millis -> millis >= 1000 * upperSeconds);
    }

    /** Any earlier, the new stores would meet that write as a change again, or the frontier would still call it built. */
    public boolean canBeginAt(Publication frontier) {
        return frontier.epoch().generation() >= generation && frontier.point().covers(after);
    }
}
