package dev.shunt.sources.sink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.Type;
import dev.shunt.value.TypeDescriptor.Category;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table on both sides of a swap, and what that does to the record of a source which follows it. */
public record ChangedTable(Catalog.Writable before, Catalog.Writable after) {
    public static List<ChangedTable> between(Catalog live, Catalog next) {
        return live.tables().values().stream()
                .flatMap(table -> next
                        .counterpartOf(table)
                        .filter(later -> !later.equals(table))
                        .map(later -> new ChangedTable(table, later))
                        .stream())
                .toList();
    }

    public int newId() {
        return after.store().id().number();
    }

    private int oldId() {
        return before.store().id().number();
    }

    public boolean isCopied() {
        return oldId() != newId();
    }

    public boolean hasSameKeyColumns() {
        return Set.copyOf(new Target(before).keyNames()).equals(Set.copyOf(new Target(after).keyNames()));
    }

    /** For a record that this has been applied to. A column without a name there has an empty one. */
    public List<String> newKeyAtOrigin(SourceRecord record) {
        Map<Integer, String> names = record.columnNames().getOrDefault(newId(), Map.of());
        return after.store().keyColumns().stream()
                .map(slot -> names.getOrDefault(slot, ""))
                .toList();
    }

    /** The source goes on from its position, as the table has the same rows. */
    public SourceRecord applyTo(SourceRecord record) {
        SourceRecord marked = record.columnNames().containsKey(oldId()) ? withSpellingsLost(record) : record;
        return isCopied() ? renumbered(marked) : marked;
    }

    /**
     * A cast to text need not spell a value as its origin does: true was sent as "t". So such a column counts as rounded, and is read again.
     * A topic may have lost its old records, and integers are not worth a stop. Those in a key were taken only in their usual spelling.
     */
    private SourceRecord withSpellingsLost(SourceRecord record) {
        InexactColumns known = record.inexactColumns().orElse(Map.of()).getOrDefault(oldId(), InexactColumns.NONE);
        var rounded = new TreeMap<>(known.rounded());
        List<ColumnDefinition> columns = after.definition().columns();
        for (int position = 0; position < columns.size(); position++) {
            ColumnDefinition column = columns.get(position);
            boolean sparesIntegers = record.spec().kind() == SourceSpec.Kind.KAFKA
                    || after.definition().primaryKey().contains(position);
            before.definition().columns().stream()
                    .filter(old -> isSame(old, column)
                            && isText(column.type())
                            && !column.type().includes(old.type()))
                    .filter(old -> !old.type().kind().textual()
                            && !(sparesIntegers && old.type().kind().integral()))
                    .forEach(_ -> rounded.put(column.name(), Integer.MIN_VALUE));
        }
        if (rounded.equals(known.rounded())) {
            return record;
        }
        var byTable = new HashMap<>(record.inexactColumns().orElse(Map.of()));
        byTable.put(
                oldId(), new InexactColumns(rounded, known.defaulted(), known.assumedScales(), known.originNames()));
        var draft = new RecordDraft(record);
        draft.inexactColumns = Optional.of(byTable);
        draft.revision++;
        return draft.finish();
    }

    private boolean isSame(ColumnDefinition old, ColumnDefinition column) {
        return isCopied()
                ? old.name().equals(column.name())
                : before.namesByFirstSlot().entrySet().stream()
                        .anyMatch(slot -> slot.getValue().equals(old.name())
                                && column.name().equals(after.namesByFirstSlot().get(slot.getKey())));
    }

    private static boolean isText(Type type) {
        return type.kind().element().descriptor().category() == Category.STRING;
    }

    private SourceRecord renumbered(SourceRecord record) {
        var draft = new RecordDraft(record);
        draft.position = record.position().map(this::renumbered);
        draft.positionBeforeReset = record.positionBeforeReset().map(this::renumbered);
        draft.columnNames = moved(record.columnNames(), this::byNewSlots);
        draft.inexactColumns = record.inexactColumns().map(byTable -> moved(byTable, same -> same));
        draft.staleRows = record.staleRows().map(stale -> stale.underAnotherKey(oldId(), newId()));
        draft.inheritance = record.inheritance()
                .map(rows -> new Inheritance(
                        rows.settled().stream().map(this::renumbered).collect(Collectors.toSet()), rows.objection()));
        draft.resetTables = record.resetTables().map(ids -> {
            var next = new TreeMap<>(ids);
            next.replaceAll((_, id) -> renumbered(id));
            return next;
        });
        // The old id stays until the next commit, for reads that have not turned to the new version yet.
        draft.copied = record.copied().map(origins -> {
            var both = new TreeMap<>(origins);
            both.putAll(moved(origins, same -> same));
            return both;
        });
        draft.revision += draft.finish().equals(record) ? 0 : 1;
        return draft.finish();
    }

    private int renumbered(int id) {
        return id == oldId() ? newId() : id;
    }

    private String renumbered(String position) {
        JsonNode tree = Json.read(position, JsonNode.class);
        if (!tree.path(SourceRecord.TABLES).has(Integer.toString(oldId()))) {
            return position;
        }
        ObjectNode tables = tree.withObjectProperty(SourceRecord.TABLES);
        tables.set(Integer.toString(newId()), tables.remove(Integer.toString(oldId())));
        return Json.write(tree);
    }

    private <T> Map<Integer, T> moved(Map<Integer, T> byTable, UnaryOperator<T> change) {
        var next = new HashMap<>(byTable);
        Stream.ofNullable(next.remove(oldId())).forEach(value -> next.put(newId(), change.apply(value)));
        return next;
    }

    private Map<Integer, String> byNewSlots(Map<Integer, String> originNames) {
        var byName = new HashMap<String, String>();
        before.namesByFirstSlot().forEach((slot, name) -> byName.put(name, originNames.get(slot)));
        var next = new TreeMap<Integer, String>();
        after.namesByFirstSlot().forEach((slot, name) -> next.compute(slot, (_, _) -> byName.get(name)));
        return next;
    }
}
