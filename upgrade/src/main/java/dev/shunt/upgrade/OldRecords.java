package dev.shunt.upgrade;

import dev.shunt.admin.Milestone;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableWork;
import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.ledger.Chronicle;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.security.Role;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.upgrade.released.ReleasedGraph;
import dev.shunt.upgrade.released.ReleasedHistory;
import dev.shunt.upgrade.released.ReleasedState;
import dev.shunt.upgrade.released.ReleasedTable;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Turns the frozen records of the released builds into this release's. */
final class OldRecords {
    private OldRecords() {}

    /** For a record whose components still have the names and meanings that they had. */
    static <T> T as(Class<T> type, Record old) {
        return Codec.decode(Codec.encode(old), type);
    }

    static <T> List<T> allAs(Class<T> type, List<? extends Record> old) {
        return old.stream().map(each -> as(type, each)).toList();
    }

    /** Each keeps the role that it had. */
    static Users users(ReleasedState.Accounts old) {
        return new Users(
                old.version(),
                old.accounts().stream()
                        .map(user -> new Users.Account(
                                user.name(),
                                user.since(),
                                Role.valueOf(user.role()),
                                user.verifier().map(verifier -> as(ScramVerifier.class, verifier))))
                        .toList());
    }

    static ClusterShape shape(ReleasedState.Shape old) {
        List<ClusterShape.Place> places = old.places().stream()
                .map(place -> new ClusterShape.Place(
                        new Peer(
                                new NodeId(place.peer().id()),
                                place.peer().host(),
                                place.peer().address(),
                                place.peer().sqlPort()),
                        MembershipState.valueOf(place.membershipState().name())))
                .toList();
        return new ClusterShape(
                old.name(), old.shardCount(), old.founders(), old.version(), old.featureLevel(), places);
    }

    static List<SourceFile> files(List<ReleasedGraph.SqlFile> old) {
        return allAs(SourceFile.class, old);
    }

    static Map<String, Catalog.Writable> tables(ReleasedGraph old) {
        var tables = new LinkedHashMap<String, Catalog.Writable>();
        old.tables().forEach(table -> tables.put(table.name(), table(table)));
        return tables;
    }

    private static Catalog.Writable table(ReleasedTable old) {
        List<TableDefinition.ColumnDefinition> columns = old.columns().stream()
                .map(column -> new TableDefinition.ColumnDefinition(
                        column.name(),
                        as(Type.class, column.type()),
                        column.notNull(),
                        constant(column.defaultValue())))
                .toList();
        List<Integer> slots =
                old.columns().stream().map(ReleasedTable.TableColumn::slot).toList();
        return new Catalog.Writable(
                new TableDefinition(old.name(), columns, old.primaryKey()),
                new Store.Table(
                        new StoreId(old.store()),
                        old.primaryKey().stream().map(slots::get).toList(),
                        old.missingValues().stream().map(OldRecords::constant).toList()),
                slots,
                allAs(Catalog.Conversion.class, old.conversions()));
    }

    private static Expression.Constant constant(ReleasedTable.TypedValue old) {
        return new Expression.Constant(old.value(), as(Type.class, old.type()));
    }

    static Chronicle chronicle(ReleasedHistory old) {
        var steps = new TreeMap<Long, List<Milestone>>();
        old.steps().forEach((migration, own) -> steps.put(migration, allAs(Milestone.class, own)));
        return new Chronicle(steps);
    }

    static MigrationHistory.Ended ended(ReleasedHistory.Ended old) {
        return new MigrationHistory.Ended(
                old.token(), report(old.report()), allAs(DefinitionEdit.class, old.edits()), old.atMillis());
    }

    static List<TableChange> changes(List<ReleasedHistory.ViewChange> old) {
        return old.stream()
                .map(change -> new TableChange(
                        change.name(),
                        TableChange.Action.valueOf(change.action()),
                        ChangeClass.valueOf(change.changeClass()),
                        change.reason(),
                        change.obstacle(),
                        change.readsFrom()))
                .toList();
    }

    private static MigrationReport report(ReleasedHistory.Report old) {
        return new MigrationReport(
                old.id(),
                old.author(),
                Phase.valueOf(old.phase()),
                old.detail(),
                changes(old.tables()),
                allAs(TableWork.class, old.work()),
                List.of(),
                estimate(old.estimate()),
                old.startedAtMillis(),
                old.elapsedMillis(),
                old.diskBytes(),
                old.refusedSteps(),
                old.hold(),
                old.message(),
                old.commit(),
                List.of(),
                old.queuedMillis(),
                old.undoes(),
                Optional.empty());
    }

    private static Estimate estimate(ReleasedHistory.Forecast old) {
        return new Estimate(
                old.seconds(),
                old.upperSeconds(),
                old.rowsRead(),
                old.rowsWritten(),
                old.diskBytes(),
                old.memoryBytes(),
                Estimate.Upkeep.NONE,
                Estimate.Basis.NONE,
                allAs(Estimate.Table.class, old.tables()));
    }
}
