package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.Portion;
import java.util.List;
import java.util.Optional;

/**
 * The writes of one epoch. Reads may see its end only if that is also the end of a transaction.
 *
 * @param largeLoadRows those of its rows that are in the slices of a large load
 * @param endsTransaction whether no transaction is unfinished there, but for {@code load}
 */
public record Stretch(
        List<Portion> portions,
        long rows,
        long largeLoadRows,
        CommitPoint end,
        boolean endsTransaction,
        Optional<LoadInProgress> load) {
    /** A load goes as fast as the cluster lets it, so its epochs say nothing of the rate that views must keep up with. */
    public boolean includesLoad() {
        return portions.stream().anyMatch(portion -> !portion.files().isEmpty());
    }
}
