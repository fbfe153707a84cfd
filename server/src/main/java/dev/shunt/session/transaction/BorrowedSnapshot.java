package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;

/** One statement's use of the snapshot that its transaction holds, and will close. */
record BorrowedSnapshot(Snapshot snapshot) implements Snapshot {
    @Override
    public CommitPoint point() {
        return snapshot.point();
    }

    @Override
    public Catalog catalog() {
        return snapshot.catalog();
    }

    @Override
    public Store store(StoreId id) {
        return snapshot.store(id);
    }

    @Override
    public List<SetAside> setAside() {
        return snapshot.setAside();
    }

    @Override
    public Optional<UnfinishedLoad> unfinishedLoad() {
        return snapshot.unfinishedLoad();
    }

    @Override
    public Optional<Freeze> freeze() {
        return snapshot.freeze();
    }

    @Override
    public List<RowFailure> failures() {
        return snapshot.failures();
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        return snapshot.scan(flow, keyPrefix);
    }

    @Override
    public void close() {}

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return snapshot.scan(flow, keyPrefix, work);
    }
}
