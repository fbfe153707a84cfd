package dev.shunt.sources.sink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.Type;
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
        return !isCopied()
                || Set.copyOf(new Target(before).keyNames()).equals(Set.copyOf(new Target(after).keyNames()));
    }

    /** For a record that this has been applied to. A column without a name there has an empty one. */
    public List<String> newKeyAtOrigin(SourceRecord record) {
        Map<Integer, String> names = record.columnNames().getOrDefault(newId(), Map.of());
        return after.store().keyColumns().stream()
                .map(slot -> names.getOrDefault(slot, ""))
                .toList();
    }

    /** The source keeps its position, and reads again each column whose edit is none of the {@link ProvenEdits}. */
    public SourceRecord applyTo(SourceRecord record) {
        // Only PostgreSQL's catalog can vouch for another key. A topic's records were judged under the old one.
        boolean hasUnprovenKey = record.spec().kind() == SourceSpec.Kind.KAFKA && !hasSameKeyColumns();
        List<String> key = new Target(after).keyNames();
        return (isCopied() ? renumbered(record) : record).distrusting(after, column -> {
            boolean isInKey = key.contains(column.name());
            return (isInKey && hasUnprovenKey)
                    || before.definition().columns().stream()
                            .anyMatch(old -> isSame(old, column)
                                    && !ProvenEdits.keepsValues(old.type(), column.type(), isInKey));
        });
    }

    /**
     * The types of the columns that have joined the key, by their names at the origin. Empty if the source has rounded a value of one, or
     * rejected a row's last change, as that row is then under another key than the origin's.
     */
    public Optional<Map<String, Type>> exactNewKeyColumns(SourceRecord record) {
        List<String> old = new Target(before).keyNames();
        List<String> there = newKeyAtOrigin(record);
        var types = new HashMap<String, Type>();
        for (int at = 0; at < there.size(); at++) {
            ColumnDefinition column = after.definition()
                    .columns()
                    .get(after.definition().primaryKey().get(at));
            if (record.inexactColumnsOf(after)
                    .roundingOf(column, List.of(there.get(at)))
                    .isPresent()) {
                return Optional.empty();
            } else if (!old.contains(column.name())) {
                types.put(there.get(at), column.type());
            }
        }
        return Optional.<Map<String, Type>>of(types)
                .filter(_ -> !record.staleRows().orElse(StaleRows.NONE).keys().containsKey(newId()));
    }

    private boolean isSame(ColumnDefinition old, ColumnDefinition column) {
        return isCopied()
                ? old.name().equals(column.name())
                : before.namesByFirstSlot().entrySet().stream()
                        .anyMatch(slot -> slot.getValue().equals(old.name())
                                && column.name().equals(after.namesByFirstSlot().get(slot.getKey())));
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
