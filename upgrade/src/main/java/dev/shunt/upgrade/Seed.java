package dev.shunt.upgrade;

import static dev.shunt.upgrade.OldRecords.as;

import dev.shunt.admin.Json;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.Step;
import dev.shunt.node.NodeSettings;
import dev.shunt.planner.Refusal;
import dev.shunt.security.Users;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.upgrade.ConversionCalls.BaseRows;
import dev.shunt.upgrade.released.CommittedTail;
import dev.shunt.upgrade.released.ReleasedState;
import dev.shunt.upgrade.released.ReleasedTable;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            var begin = new Step.BeginImport(
                    shapeOf(old.shape(), settings).atFeatureLevel(Format.featureLevel()),
                    as(Users.class, old.users()),
                    new CarriedJournal(old).journal(),
                    OldRecords.chronicle(old.history()),
                    System.currentTimeMillis());
            Map<String, Catalog.Writable> live =
                    begin.journal().live().catalog().tables();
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

    /** Both releases could leave a source's table with rows that its origin never had, and no record shows whether they did. */
    private static SourceOffset carried(ReleasedState.SourcePosition source) {
        String text = source.text().isEmpty()
                ? ""
                : Json.write(Json.read(source.text(), SourceRecord.class).toBeReadAgain());
        return new SourceOffset(source.name(), source.version(), text);
    }
}
