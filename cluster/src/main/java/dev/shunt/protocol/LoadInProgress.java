package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A large load of which some slices, but not all, lie before a commit point. Whatever depends on its tables is then in
 * no state that a read may see, so reads use its twins. Everything else is as all the transactions up to that point have left it.
 *
 * @param from the point just before the load
 * @param writtenSince the tables that other transactions have written after that
 */
public record LoadInProgress(CommitPoint from, List<StoreId> tables, List<StoreId> writtenSince) {
    public LoadInProgress withWritesTo(Collection<StoreId> more) {
        return writtenSince.containsAll(more)
                ? this
                : new LoadInProgress(
                        from,
                        tables,
                        Stream.concat(writtenSince.stream(), more.stream())
                                .distinct()
                                .toList());
    }
}
