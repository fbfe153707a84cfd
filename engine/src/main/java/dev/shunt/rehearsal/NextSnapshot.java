package dev.shunt.rehearsal;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.query.operator.Cursors;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A version that is not live yet. No view of it has stopped, as its stores are the new ones.
 *
 * @param complete the stores that have all their rows at the snapshot's point. Reading another throws
 * @param scans if empty, the shards filter and add up any number of rows, as for an ad hoc query
 */
record NextSnapshot(Snapshot snapshot, Set<StoreId> complete, Optional<Scans> scans) implements Snapshot {
    /** Scans that leave no work to the shards. */
    interface Scans {
        RowCursor scan(Flow flow, List<Object> keyPrefix);
    }

    /** Each scan ends after so many rows, as if it had no more. */
    static NextSnapshot ofFirstRows(Snapshot snapshot, Set<StoreId> complete, int rows) {
        return new NextSnapshot(
                snapshot,
                complete,
                Optional.of((flow, keyPrefix) -> Cursors.slice(snapshot.scan(flow, keyPrefix), 0, rows)));
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        requireComplete(flow);
        return scans.isPresent() ? scans.get().scan(flow, keyPrefix) : snapshot.scan(flow, keyPrefix);
    }

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        requireComplete(flow);
        return scans.isPresent() ? Optional.empty() : snapshot.scan(flow, keyPrefix, work);
    }

    private void requireComplete(Flow flow) {
        if (!flow.source().stores().allMatch(complete::contains)) {
            throw new SqlException(SqlState.NOT_IN_PREREQUISITE_STATE, "it reads a store that is not there yet");
        }
    }

    @Override
    public Optional<Freeze> freeze() {
        return Optional.empty();
    }

    /** Their stores are not among the complete. */
    @Override
    public List<SetAside> setAside() {
        return List.of();
    }

    @Override
    public Catalog catalog() {
        return snapshot.catalog();
    }

    @Override
    public List<RowFailure> failures() {
        return snapshot.failures();
    }

    @Override
    public Store store(StoreId id) {
        return snapshot.store(id);
    }

    @Override
    public CommitPoint point() {
        return snapshot.point();
    }

    @Override
    public void close() {}
}
