package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A snapshot that differs from another only where it says so. */
interface SnapshotOver extends Snapshot {
    Snapshot base();

    @Override
    default CommitPoint point() {
        return base().point();
    }

    @Override
    default Catalog catalog() {
        return base().catalog();
    }

    @Override
    default Store store(StoreId id) {
        return base().store(id);
    }

    @Override
    default List<SetAside> setAside() {
        return base().setAside();
    }

    @Override
    default List<UncopiedTable> uncopiedTables() {
        return base().uncopiedTables();
    }

    @Override
    default List<StaleTable> staleTables() {
        return base().staleTables();
    }

    @Override
    default Optional<Long> secondsLate() {
        return base().secondsLate();
    }

    @Override
    default Set<String> outdatedViews() {
        return base().outdatedViews();
    }

    @Override
    default Optional<Long> unreadyHoldOf(String name) {
        return base().unreadyHoldOf(name);
    }

    @Override
    default Optional<Freeze> freeze() {
        return base().freeze();
    }

    @Override
    default List<RowFailure> failures() {
        return base().failures();
    }

    @Override
    default int shardCount() {
        return base().shardCount();
    }

    @Override
    default long rowsScanned() {
        return base().rowsScanned();
    }

    @Override
    default void close() {
        base().close();
    }
}
