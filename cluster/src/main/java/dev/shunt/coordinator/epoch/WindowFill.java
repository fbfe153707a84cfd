package dev.shunt.coordinator.epoch;

import java.time.Duration;
import java.util.Optional;

/**
 * What the {@link WriteWindow} holds at one moment, and what follows for writers.
 *
 * @param running the writes that are being computed, in full epochs
 * @param waiting those for the next epoch, with the ones on their way to the log
 * @param replay the seconds of work that a new generation would have to compute. Zero while no checkpoint could lessen it
 * @param fullFor how long {@code replay} has filled the window since the last checkpoint
 * @param recovering whether a generation has ended, and the next has yet to record a checkpoint
 */
public record WindowFill(double running, double waiting, double replay, Duration fullFor, boolean recovering) {
    /** The work of a full epoch. One may run while another waits. */
    static final double EPOCH_SECONDS = 1;

    /** A write may have waited for a second when a node falls silent, that takes 3.5 s to mend, and the replay may be four times slower. */
    static final double SECONDS = 1.1;

    /** Once the failure has been noticed, a new write has that time for work too. */
    private static final double TIMES_IN_RECOVERY = 1.7;

    /** A checkpoint that takes longer must not stop ingest. Writes are then committed, and answered once they show. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

    /** From 1 on, writers are slowed. */
    public double share() {
        return Math.max(shareOfEpochs(), shareOfReplay());
    }

    /** Why the next write should stay out of the log. */
    public Optional<Slowdown> againstTaking() {
        if (shareOfEpochs() >= 1) {
            return Optional.of(Slowdown.SHARDS_BEHIND);
        }
        return againstAnswering().filter(_ -> fullFor.compareTo(LONGEST_HOLD) < 0);
    }

    /** Why a committed write should not be acknowledged before it shows. */
    Optional<Slowdown> againstAnswering() {
        return Optional.of(Slowdown.LONG_REPLAY).filter(_ -> shareOfReplay() >= 1);
    }

    private double shareOfEpochs() {
        return Math.max(waiting, (running + waiting) / 2) / scaled(1);
    }

    private double shareOfReplay() {
        return replay / scaled(SECONDS);
    }

    private double scaled(double limit) {
        return recovering ? TIMES_IN_RECOVERY * limit : limit;
    }
}
