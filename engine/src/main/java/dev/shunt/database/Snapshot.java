package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One committed point and one version of the graph. If the point is lost, reads throw SERIALIZATION_FAILURE. */
public interface Snapshot extends AutoCloseable {
    CommitPoint point();

    Catalog catalog();

    /** Its inputs say nothing of the rows that a frozen view reads from it. */
    Store store(StoreId id);

    /** One row for each check that is not empty at this point. */
    List<RowFailure> failures();

    /** The views that stand at an earlier point, because they are being rebuilt. */
    Optional<Freeze> freeze();

    /** Present only in a snapshot from {@link Database#latestSnapshot}. */
    default Optional<UnfinishedLoad> unfinishedLoad() {
        return Optional.empty();
    }

    /** For a name in the schema {@code held}: the migration that changes it, if that is being built or is catching up. */
    default Optional<Long> unreadyHoldOf(String name) {
        return Optional.empty();
    }

    /** The stores that are not kept fresh at this point, oldest first. */
    List<SetAside> setAside();

    /** The first group of those that the table or view reads from. It decides how a read is answered. */
    default Optional<SetAside> setAside(String name) {
        Optional<SetAside> first = SetAside.firstFor(name, catalog(), setAside());
        return outdatedViews().contains(name)
                ? first.filter(group -> group.freeze().isEmpty()).or(() -> Optional.of(SetAside.OUTDATED))
                : first;
    }

    /** The views and indexes that cannot be read until this release has planned them again. */
    default Set<String> outdatedViews() {
        return Set.of();
    }

    /** Those of sources that may lack rows at this point. */
    default List<UncopiedTable> uncopiedTables() {
        return List.of();
    }

    /** Those of sources that may lack their origins' later changes. A table may be listed more than once. */
    default List<StaleTable> staleTables() {
        return List.of();
    }

    /** Present if the whole cluster has stalled: the age of the oldest acknowledged write that this point lacks. */
    default Optional<Long> secondsLate() {
        return Optional.empty();
    }

    /** Present if the view answers at an earlier point, for a rebuild or because it was set aside. */
    default Optional<Freeze> freezeOf(String name) {
        return setAside(name)
                .map(SetAside::freeze)
                .orElseGet(this::freeze)
                .filter(freeze -> freeze.views().contains(name));
    }

    /**
     * Streams a flow's rows, in no particular order.
     *
     * @param keyPrefix values of the first key columns of the flow's store, or of its join's key; only rows with these
     *     are read. One shard is asked if they cover the partition columns, and otherwise all
     */
    RowCursor scan(Flow flow, List<Object> keyPrefix);

    /** The results of that work on each shard, one after another. Empty if the caller must do it, on the flow's rows. */
    default Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return Optional.empty();
    }

    /** The indexes that can be read in place of a table or view. */
    default List<String> indexesOf(String name) {
        return List.of();
    }

    /** Those of the catalog's that have the same rows as their table or view at this point. */
    default List<String> currentIndexesOf(String name) {
        return catalog().indexesOf(name).stream()
                .filter(index -> freezeOf(name).isEmpty()
                        && freezeOf(index).isEmpty()
                        && unreadyHoldOf(name).isEmpty()
                        && unreadyHoldOf(index).isEmpty()
                        && setAside(index).isEmpty())
                .filter(index -> unfinishedLoad()
                        .filter(load -> load.unreadable().contains(index))
                        .isEmpty())
                .filter(index -> failures().stream()
                        .map(RowFailure::check)
                        .noneMatch(catalog().relations().get(index).checks()::contains))
                .sorted()
                .toList();
    }

    default int shardCount() {
        return 1;
    }

    /** How many rows the shards have looked at for its scans so far. */
    default long rowsScanned() {
        return 0;
    }

    /** For a flow of one table that also reads slots which this version does not know yet. Only a {@link Database}'s own snapshots can. */
    default RowCursor scanAs(Store.Table wider, Flow flow, List<Object> keyPrefix) {
        throw new UnsupportedOperationException();
    }

    @Override
    void close();
}
