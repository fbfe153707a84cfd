package dev.shunt.rehearsal;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A rehearsal as a script, cut down to one view and what it reads. The format is that of the tests' edit cases. */
final class Reproduction {
    private record Batch(Catalog.Writable table, List<RowChange> changes) {}

    private final GraphVersion live;
    private final GraphVersion next;
    private final List<Batch> batches = new ArrayList<>();
    private int batchesBeforeSwap = Integer.MAX_VALUE;

    Reproduction(GraphVersion live, GraphVersion next) {
        this.live = live;
        this.next = next;
    }

    void write(Catalog.Writable table, List<RowChange> changes) {
        batches.add(new Batch(table, changes));
    }

    void swap() {
        batchesBeforeSwap = batches.size();
    }

    String of(String view) {
        var names = new HashSet<String>();
        addWithInputs(view, names);
        int swap = Math.min(batchesBeforeSwap, batches.size());
        return "--: apply\n%s--: write\n%s--: apply\n%s--: write\n%s"
                .formatted(
                        definitions(live, names),
                        statements(batches.subList(0, swap), names),
                        definitions(next, names),
                        statements(batches.subList(swap, batches.size()), names));
    }

    private void addWithInputs(String name, Set<String> names) {
        if (names.add(name)) {
            Stream.of(live, next)
                    .flatMap(version -> Stream.ofNullable(version.views().get(name)))
                    .forEach(digest -> digest.inputs().forEach(input -> addWithInputs(input, names)));
        }
    }

    private static String definitions(GraphVersion version, Set<String> names) {
        Graph graph = new Planner().read(version.sources());
        return Stream.concat(
                        graph.tables().stream()
                                .filter(table -> names.contains(table.name()))
                                .map(Reproduction::create),
                        graph.views().stream()
                                .filter(view -> names.contains(view.name()))
                                .map(ViewDefinition::sql))
                .map(statement -> statement + ";\n")
                .collect(Collectors.joining());
    }

    private static String create(TableDefinition table) {
        String columns = table.columns().stream()
                .map(column ->
                        quoted(column.name()) + " " + column.type().sqlName() + (column.notNull() ? " NOT NULL" : ""))
                .collect(Collectors.joining(", "));
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(quoted(table.name()), columns, keyOf(table));
    }

    private static String statements(List<Batch> batches, Set<String> names) {
        var sql = new StringBuilder();
        for (Batch batch : batches) {
            TableDefinition table = batch.table.definition();
            if (names.contains(table.name()) && !batch.changes.isEmpty()) {
                String keys = list(batch.changes.stream()
                        .map(change -> keyOf(change, table.primaryKey().size())));
                sql.append("DELETE FROM %s WHERE (%s) IN (%s);\n".formatted(quoted(table.name()), keyOf(table), keys));
                String rows = list(lastWritten(batch));
                sql.append(rows.isEmpty() ? "" : "INSERT INTO %s VALUES %s;\n".formatted(quoted(table.name()), rows));
            }
        }
        return sql.toString();
    }

    /** The last row of each key, with its columns in their declared order. */
    private static Stream<Object[]> lastWritten(Batch batch) {
        var rows = new LinkedHashMap<ByteBuffer, Object[]>();
        batch.changes.stream()
                .filter(change -> !change.deletes())
                .forEach(change -> rows.put(ByteBuffer.wrap(change.key()), RowCodec.decode(change.row())));
        return rows.values().stream()
                .map(slots ->
                        batch.table.slots().stream().map(slot -> slots[slot]).toArray());
    }

    private static String list(Stream<Object[]> rows) {
        return rows.map(RowDifference::text).collect(Collectors.joining(", "));
    }

    private static Object[] keyOf(RowChange change, int width) {
        var key = new ByteReader(change.key());
        return Stream.generate(() -> KeyCodec.read(key)).limit(width).toArray();
    }

    private static String keyOf(TableDefinition table) {
        return table.primaryKey().stream()
                .map(position -> quoted(table.columns().get(position).name()))
                .collect(Collectors.joining(", "));
    }

    private static String quoted(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
