package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.RowFailure;
import java.util.List;
import java.util.Optional;

/**
 * An epoch that all shards have finished, and that reads may use: the frontier.
 *
 * @param held the migration whose new version can be read in this epoch too
 * @param filled the migration whose fills had all finished by this epoch, though perhaps no checkpoint holds that yet
 */
public record Publication(
        EpochId epoch,
        CommitPoint point,
        long version,
        List<RowFailure> failures,
        Optional<Freeze> freeze,
        Optional<Long> held,
        Optional<Long> filled) {
    public static final Publication NONE = new Publication(
            EpochId.NONE, CommitPoint.START, 0, List.of(), Optional.empty(), Optional.empty(), Optional.empty());

    /** The same state, read as a later version whose stores it has too. */
    public Publication readAs(long laterVersion) {
        return new Publication(
                epoch, point, laterVersion, failures, Optional.empty(), Optional.empty(), Optional.empty());
    }
}
