package dev.shunt.upgrade;

import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.node.NodeSettings;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Refusal;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.upgrade.ConversionCalls.BaseRows;
import dev.shunt.upgrade.released.CommittedTail;
import dev.shunt.upgrade.released.ReleasedState;
import dev.shunt.upgrade.released.ReleasedTable;
import dev.shunt.value.SqlException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What a new cluster is given of the old one. Tables keep their stores and slots, so their rows and the sources' positions hold
 * as they are.
 *
 * @param tables those that {@code baseRows} and {@code tail} are of, as the new cluster has them
 */
record Seed(
        Step.BeginImport begin,
        BaseRows baseRows,
        CommittedTail tail,
        List<Catalog.Writable> tables,
        Step.EndImport end) {

    static Seed of(ReleasedState old, NodeSettings settings) throws Unconvertible {
        try {
            Journal journal = new CarriedJournal(old).journal();
            var begin = new Step.BeginImport(
                    shapeOf(old.shape(), settings).atFeatureLevel(Format.featureLevel()),
                    OldRecords.users(old.users()),
                    journal,
                    OldRecords.chronicle(old.history()),
                    storesOf(old.failedViews(), journal.live()),
                    System.currentTimeMillis());
            Map<String, Catalog.Writable> live = journal.live().catalog().tables();
            // The clock's table goes if no view needs it any more.
            List<ReleasedTable> kept = old.live().tables().stream()
                    .filter(table -> live.containsKey(table.name()))
                    .toList();
            return new Seed(
                    begin,
                    new BaseRows(old.checkpoint().id(), kept),
                    new CommittedTail(
                            old.tail().runs(),
                            kept.stream().map(ReleasedTable::store).collect(Collectors.toSet()),
                            old.tail().end()),
                    kept.stream().map(table -> live.get(table.name())).toList(),
                    new Step.EndImport(old.sources().stream().map(Seed::carried).toList()));
        } catch (SqlException | Refusal refusal) {
            throw new Unconvertible("this release does not accept its graph. Change that under the old one first: "
                    + refusal.getMessage());
        }
    }

    /** Views are built together with all below their stores, so one that fails again would take those above it down. */
    static List<StoreId> storesOf(Set<String> failedViews, GraphVersion live) throws Unconvertible {
        List<StoreId> own = Downstream.neededOnlyBy(failedViews, live);
        List<StoreId> others = live.dataflow().stores().stream()
                .filter(store -> store instanceof Store.Derived && !own.contains(store.id()))
                .map(Store::id)
                .toList();
        if (!Collections.disjoint(own, Downstream.of(others, List.of(live.dataflow())))) {
            throw new Unconvertible(("the views %s have failed, and are computed from state that others use."
                            + " Mend or drop them under the old release first")
                    .formatted(new TreeSet<>(failedViews)));
        }
        return own;
    }

    /** With the old version, but at this release's feature level. */
    static ClusterShape shapeOf(Optional<ReleasedState.Shape> old, NodeSettings settings) {
        ClusterShape shape = old.map(OldRecords::shape).orElse(settings.founding());
        return new ClusterShape(
                shape.name(),
                shape.shardCount(),
                shape.founders(),
                shape.version(),
                Format.featureLevel(),
                shape.places());
    }

    /** Whether the old cluster had recorded no checkpoint, so that no replica is needed. */
    static boolean isEmpty(BaseRows rows) {
        return rows.checkpoint().equals(ReleasedState.CheckpointName.ORIGIN);
    }

    long tailBytes() {
        return tail.files().stream().mapToLong(CommittedTail.FileOfLoad::bytes).sum();
    }

    private static SourceOffset carried(ReleasedState.SourcePosition source) {
        String text = source.text().isEmpty() ? "" : ReleasedBackup.toBeReadAgain(source.text());
        return new SourceOffset(source.name(), source.version(), text);
    }
}
