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
 */
public record Publication(
        EpochId epoch,
        CommitPoint point,
        long version,
        List<RowFailure> failures,
        Optional<Freeze> freeze,
        Optional<Long> held) {
    public static final Publication NONE =
            new Publication(EpochId.NONE, CommitPoint.START, 0, List.of(), Optional.empty(), Optional.empty());
}
