package dev.shunt.upgrade.agree;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.ClusterShape;
import java.util.Optional;

/**
 * What a node with an old folder tells the others.
 *
 * @param log absent if it has none, or a damaged one
 * @param joined the attempt that it is for, to which {@code stage} refers
 */
public record Standing(
        Provenance provenance, Optional<Log> log, ClusterShape shape, Optional<Attempt> joined, Stage stage) {
    public record Log(LogPosition last, VoterSet voters) {}

    /** Whether its log has entries that the attempt leaves out. That stays so, whatever the old release does next. */
    public boolean isBeyond(Attempt attempt) {
        return log.filter(own -> !attempt.from().reaches(own.last)).isPresent();
    }

    /** Whether it can take part in the majority that ends the attempt. */
    public boolean canConfirm(Attempt attempt) {
        return log.isPresent() && provenance.sharesLogWith(attempt.provenance()) && !isBeyond(attempt);
    }

    public boolean hasLogOf(Attempt attempt) {
        return canConfirm(attempt) && log.orElseThrow().last.equals(attempt.from());
    }

    public boolean hasJoined(Attempt attempt) {
        return joined.filter(attempt::isSameAs).isPresent();
    }
}
