package dev.shunt.session.transaction;

import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Flow;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;

/** One statement's use of the snapshot that its transaction holds, and will close. */
record BorrowedSnapshot(Snapshot base) implements SnapshotOver {
    @Override
    public Optional<UnfinishedLoad> unfinishedLoad() {
        return base.unfinishedLoad();
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        return base.scan(flow, keyPrefix);
    }

    @Override
    public void close() {}

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return base.scan(flow, keyPrefix, work);
    }

    @Override
    public List<String> indexesOf(String name) {
        return base.indexesOf(name);
    }
}
