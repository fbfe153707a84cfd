package dev.shunt.upgrade.released;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.upgrade.released.ReleasedGraph.SqlFile;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** One version of the graph. While {@code retainMillis} is not 0, its dataflow also has state that its catalog does not read. */
record OldVersion(long number, List<SqlFile> sources, Names catalog, OldDataflow dataflow, long retainMillis) {
    static final OldVersion EMPTY =
            new OldVersion(0, List.of(), new Names(Map.of(), Map.of()), new OldDataflow(Map.of()), 0);

    record Names(Map<String, WrittenTable> tables, Map<String, View> relations) {}

    /** A write names the fingerprints of the tables that its rows were checked against, and is refused if one is no longer live. */
    record WrittenTable(ReleasedTable table, long fingerprint) {
        private record Declared(String name, List<DeclaredColumn> columns, List<Integer> primaryKey) {}

        private record DeclaredColumn(
                String name, ReleasedTable.SqlType type, boolean notNull, ReleasedTable.TypedValue defaultValue) {}

        private record Layout(Declared definition, List<Integer> slots, List<ReleasedTable.SlotMove> conversions) {}

        private record TableStore(int id, List<ReleasedTable.TypedValue> missingValues) {}

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static WrittenTable of(JsonNode tree) {
            Layout layout = OldCodec.read(tree, Layout.class);
            TableStore store = OldCodec.read(tree.get("store").get(1), TableStore.class);
            var columns = new ArrayList<ReleasedTable.TableColumn>();
            layout.definition.columns.forEach(column -> columns.add(new ReleasedTable.TableColumn(
                    column.name, column.type, column.notNull, column.defaultValue, layout.slots.get(columns.size()))));
            return new WrittenTable(
                    new ReleasedTable(
                            layout.definition.name,
                            store.id,
                            columns,
                            layout.definition.primaryKey,
                            store.missingValues,
                            layout.conversions),
                    OldCodec.fingerprint(tree));
        }
    }

    /** What a read of a table or view looks at. */
    record View(Set<OldDataflow.Read> reads, boolean readsClock) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static View of(JsonNode tree) {
            var reads = new HashSet<OldDataflow.Read>();
            tree.get("flows").forEach(flow -> reads.addAll(OldDataflow.readsOf(flow, _ -> true)));
            tree.get("checks").forEach(check -> reads.add(OldDataflow.Read.rowsOf(check)));
            return new View(
                    reads, tree.get("flows").findValuesAsText("function").contains("CLOCK"));
        }

        Stream<Integer> stores() {
            return reads.stream().map(OldDataflow.Read::store);
        }

        boolean readsAny(Set<Integer> stores) {
            return stores().anyMatch(stores::contains);
        }
    }

    ReleasedGraph graph() {
        return new ReleasedGraph(
                number,
                sources,
                catalog.tables.values().stream().map(WrittenTable::table).toList());
    }

    boolean retainsPrior() {
        return retainMillis > 0;
    }

    boolean sameStateAs(OldVersion other) {
        return number == other.number && dataflow.stores().equals(other.dataflow.stores());
    }

    Optional<WrittenTable> ticks() {
        return Optional.ofNullable(catalog.tables.get("shunt.ticks"));
    }

    Stream<Integer> clockStoresOf(View view) {
        return Stream.ofNullable(catalog.relations.get("shunt.clock"))
                .filter(_ -> view.readsClock)
                .flatMap(View::stores);
    }

    /** The version after this one, by a plan that was perhaps made from an earlier one. Only its footprint is taken from that. */
    OldVersion overlaidWith(OldVersion planned, OldMigration.Reach footprint, List<Edit> edits) {
        var names = new Names(new LinkedHashMap<>(catalog.tables), new LinkedHashMap<>(catalog.relations));
        for (String name : footprint.changed()) {
            names.tables.compute(name, (_, _) -> planned.catalog.tables.get(name));
            names.relations.compute(name, (_, _) -> planned.catalog.relations.get(name));
        }
        return new OldVersion(
                number + 1,
                planned.number == number + 1 ? planned.sources : OldGraphText.edited(sources, edits),
                names,
                dataflow.overlaidWith(planned.dataflow, footprint),
                planned.retainMillis);
    }

    /** With only the state that it needs, that an earlier version needs, or that is pinned. */
    OldVersion pruned(Optional<OldVersion> earlier, Set<Integer> pinned) {
        Set<OldDataflow.Unit> kept = dataflow.neededFor(unitsRead());
        int used = kept.size();
        earlier.ifPresent(version -> kept.addAll(version.dataflow.upstreamOf(version.unitsRead())));
        pinned.forEach(store -> kept.addAll(dataflow.unitsOf(store)));
        kept.removeIf(unit -> !dataflow.unitsOf(unit.store()).contains(unit));
        Set<OldDataflow.Unit> all = dataflow.neededFor(kept);
        return new OldVersion(
                number, sources, catalog, dataflow.withOnly(all), all.size() > used ? Math.max(1, retainMillis) : 0);
    }

    private List<OldDataflow.Unit> unitsRead() {
        return catalog.relations.values().stream()
                .flatMap(view -> view.reads.stream())
                .map(dataflow::unitAt)
                .toList();
    }
}
