package dev.shunt.gateway;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Load.Overtaken;
import dev.shunt.dataflow.RowChange;
import dev.shunt.load.HashFile;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.replica.files.Scratch;
import dev.shunt.value.SqlException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Optional;

/**
 * The keys that a load deletes from the place that it has reserved. A DELETE by key cannot wait while it reads, and so counts
 * rows that it is about to delete. The load's own client has heard nothing yet, so it is the one that leaves them out.
 */
final class ReservedDeletions implements AutoCloseable {
    private final CoordinatorLink coordinator;
    private final CommitPoint place;
    private final HashFile hashes;

    ReservedDeletions(CoordinatorLink coordinator, Scratch scratch, CommitPoint place) {
        this.coordinator = coordinator;
        this.place = place;
        hashes = new HashFile(scratch);
    }

    void add(RowChange change) {
        if (change.deletes()) {
            hashes.add(hashOf(change));
        }
    }

    /** It must be asked soon after the commit, as the ledger forgets. */
    Optional<Overtaken> overtakenBefore(CommitPoint commit, List<KeyBounds> bounds) {
        try {
            return coordinator
                    .ask(ToCoordinator.DELETED, new ToCoordinator.FindDeleted(bounds, place, commit))
                    .hashes()
                    .map(this::among);
        } catch (SqlException _) {
            // It is committed all the same.
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        hashes.close();
    }

    private Overtaken among(long[] deleted) {
        var others = new LongOpenHashSet(deleted);
        var both = new LongOpenHashSet(hashes.stream().filter(others::contains).toArray());
        return new Overtaken(both.size(), change -> both.contains(hashOf(change)));
    }

    private static long hashOf(RowChange change) {
        return WritePart.keyHash(change.table(), change.key());
    }
}
