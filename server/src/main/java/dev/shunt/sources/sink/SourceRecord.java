package dev.shunt.sources.sink;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.Since;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * All that the log knows of a source. The declaration shares a source offset with the position, so changing it fences a
 * reader that still works from the old one.
 *
 * @param revision counts the commands that have changed it
 * @param position the reader's own JSON
 * @param wasReset until there is a position again
 * @param columnNames for each table's {@link Target#id}, its {@link Target#originNames} at the last commit
 * @param currentAtMillis its tables have all that the origin had at this time, by the coordinator's clock; at first, when it was declared
 * @param staleRows a Kafka source's outlast a reset, as its old rows may
 * @param positionBeforeReset until there is a position again, the last one, which tells whether records were lost
 * @param inexactColumns by {@link Target#id}. They outlast a reset, as a Kafka source's old rows may
 * @param connectorSettings present if the connector passed when it was last asked: those of its settings that a reader needs, none of them secret
 * @param connectorFailedAtMillis when this connector was last seen to lack a setting. It outlasts a reset
 * @param inheritance present until all tables that an earlier release wrote have been read again
 * @param connectorLevel the feature level whose demands the connector has last met
 * @param resetTables while it {@code wasReset}, the tables whose rows that has given up, each with its {@link Target#id}
 * @param losses by a table's name at the origin, why it has lost changes. The source stays stopped until a reset, or until it follows none of those
 * @param copied by {@link Target#id}, the origin of each table whose first copy could be read whole. It outlasts a reset, as the rows do. An earlier release did not keep it
 */
public record SourceRecord(
        long revision,
        SourceSpec spec,
        boolean removed,
        Optional<String> position,
        boolean wasReset,
        long changes,
        long rejected,
        Map<Integer, Map<Integer, String>> columnNames,
        long currentAtMillis,
        Optional<StaleRows> staleRows,
        Optional<String> positionBeforeReset,
        Optional<Map<Integer, InexactColumns>> inexactColumns,
        Optional<Map<String, String>> connectorSettings,
        Optional<Long> connectorFailedAtMillis,
        Optional<Inheritance> inheritance,
        @Since(5) Optional<Integer> connectorLevel,
        @Since(5) Optional<Map<String, Integer>> resetTables,
        @Since(5) Optional<Map<String, String>> losses,
        @Since(6) Optional<Map<Integer, String>> copied) {
    /** The field in which each kind of position keeps its tables, by {@link Target#id}. */
    static final String TABLES = "tables";

    public SourceRecord {
        columnNames = Objects.requireNonNullElse(columnNames, Map.of());
    }

    public static SourceRecord of(SourceSpec spec) {
        return of(spec, 0);
    }

    /** For a name that may have been used before: {@code revision} must be higher than any that it had then. */
    public static SourceRecord of(SourceSpec spec, long revision) {
        return new SourceRecord(
                revision,
                spec,
                false,
                Optional.empty(),
                false,
                0,
                0,
                Map.of(),
                System.currentTimeMillis(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(Map.of()),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.of(Map.of()));
    }

    public <P> Optional<P> positionAs(Class<P> type) {
        return position.map(json -> Json.read(json, type));
    }

    /** If the records that it has read would mean something else from now on, their tables are to be read again. */
    public SourceRecord declare(SourceSpec next, Catalog live) {
        var draft = new RecordDraft(next.kafka()
                .flatMap(after -> spec.kafka().map(before -> distrustingWhatDiffers(before, after, live)))
                .orElse(this));
        draft.revision++;
        draft.spec = next;
        draft.removed = false;
        if (wasReset && !next.tables().keySet().equals(spec.tables().keySet())) {
            var kept = new TreeMap<>(resetTables.orElse(Map.of()));
            kept.keySet().retainAll(next.tables().keySet());
            draft.resetTables = Optional.of(kept);
        }
        draft.connectorSettings = connectorSettings.filter(
                _ -> next.kafka().equals(spec.kafka()) && next.tables().equals(spec.tables()));
        draft.connectorFailedAtMillis =
                connectorFailedAtMillis.filter(_ -> connectorOf(next).equals(connectorOf(spec)));
        return draft.finish();
    }

    private SourceRecord distrustingWhatDiffers(SourceSpec.Kafka before, SourceSpec.Kafka after, Catalog live) {
        SourceRecord record = ProvenEdits.keepsRows(before, after) ? this : withAllColumnsUnread();
        for (Catalog.Writable table : live.tables().values()) {
            record = record.distrusting(table, column -> !ProvenEdits.keepsValues(before, after, column.type()));
        }
        return record;
    }

    /** Has these columns read again, whatever becomes of the table meanwhile. If one is in the key, the rows that do not come again go. */
    SourceRecord distrusting(Catalog.Writable table, Predicate<TableDefinition.ColumnDefinition> isUnproven) {
        int id = table.store().id().number();
        Map<Integer, String> here = table.namesByFirstSlot();
        Set<String> unproven = table.definition().columns().stream()
                .filter(isUnproven)
                .map(TableDefinition.ColumnDefinition::name)
                .collect(Collectors.toSet());
        if (unproven.isEmpty() || !hasPositionFor(id)) {
            return this;
        }
        var byTable = new HashMap<>(inexactColumns.orElse(Map.of()));
        InexactColumns noted = byTable.getOrDefault(id, InexactColumns.NONE);
        for (Map.Entry<Integer, String> there : originNames(table).entrySet()) {
            if (unproven.contains(here.get(there.getKey()))) {
                noted = noted.withUnproven(
                        here.get(there.getKey()),
                        columnNames.getOrDefault(id, Map.of()).getOrDefault(there.getKey(), there.getValue()));
            }
        }
        byTable.put(id, noted);
        var draft = new RecordDraft(this);
        draft.inexactColumns = Optional.of(byTable);
        draft.revision++;
        return draft.finish();
    }

    /** Whether it is to read this table again, for other than a new column. */
    public boolean distrusts(Catalog.Writable table) {
        return Map.of().equals(columnNames.get(table.store().id().number()))
                || !inexactColumnsOf(table)
                        .widenedIn(table.definition(), matcherOf(table))
                        .isEmpty();
    }

    /** Whether an edit that is none of the {@link ProvenEdits} has not been followed by a commit that settles it. */
    public boolean hasUnprovenEdit() {
        return columnNames.containsValue(Map.of())
                || inexactColumns.orElse(Map.of()).values().stream().anyMatch(InexactColumns::hasUnproven);
    }

    public boolean distrusts(Target table) {
        return distrusts(table.table());
    }

    /** Whether some rows of the table with this {@link Target#id} have outlasted their topic's records through a reset. */
    public boolean hasLostRecordsOf(int table) {
        return staleRows.filter(stale -> stale.hasLossIn(table)).isPresent();
    }

    private static Optional<String> connectorOf(SourceSpec source) {
        return source.kafka().flatMap(SourceSpec.Kafka::connector);
    }

    public SourceRecord remove() {
        var draft = new RecordDraft(this);
        draft.revision++;
        draft.removed = true;
        // Clients may write to a table for which it has no position.
        draft.resetTables = Optional.of(Map.<String, Integer>of()).filter(_ -> wasReset);
        return draft.finish();
    }

    /** Whether a reset has given up the rows that this table holds. */
    public boolean wasResetFor(Target table) {
        return wasReset && resetTables.map(ids -> ids.containsValue(table.id())).orElse(true);
    }

    SourceRecord withLoss(Collection<String> origins, String why) {
        var draft = new RecordDraft(this);
        draft.losses = Optional.of(origins.stream().distinct().collect(Collectors.toMap(origin -> origin, _ -> why)));
        return draft.finish();
    }

    /** Why it must stay stopped, if it must. */
    public Optional<String> loss() {
        return losses.flatMap(known -> spec.tables().values().stream()
                .filter(known::containsKey)
                .map(known::get)
                .findFirst());
    }

    public SourceRecord reset(Catalog live) {
        var draft = new RecordDraft(this);
        draft.resetTables = Optional.of(spec.tables().keySet().stream()
                .filter(live.tables()::containsKey)
                .collect(Collectors.toMap(
                        name -> name,
                        name -> live.tables().get(name).store().id().number())));
        draft.losses = Optional.empty();
        draft.revision++;
        draft.position = Optional.empty();
        draft.wasReset = true;
        draft.changes = 0;
        draft.rejected = 0;
        draft.columnNames = Map.of();
        draft.staleRows = staleRows.filter(_ -> spec.kafka().isPresent());
        draft.positionBeforeReset = position.or(() -> positionBeforeReset);
        draft.inheritance = inheritance.filter(rows -> rows.objection().isEmpty());
        return draft.finish();
    }

    /**
     * For rows that an earlier release wrote. The position stays, and every column counts as just added. So the tables are copied or their topics read
     * again, out of sight, and the source stops instead if a topic has lost its oldest records, or if that would cost some of the {@link Inheritance}.
     */
    public SourceRecord toBeReadAgain() {
        return withAllColumnsUnread().with(Optional.of(Inheritance.WHOLE).filter(_ -> position.isPresent()));
    }

    private SourceRecord withAllColumnsUnread() {
        var unread = new HashMap<>(columnNames);
        unread.replaceAll((_, _) -> Map.of());
        var draft = new RecordDraft(this);
        draft.columnNames = unread;
        return draft.finish();
    }

    /** Whether its position, or the one before a reset, has the table with this {@link Target#id}. */
    boolean hasPositionFor(int table) {
        return position.or(() -> positionBeforeReset)
                .filter(json -> Json.read(json, JsonNode.class).path(TABLES).has(Integer.toString(table)))
                .isPresent();
    }

    /** As if it had never followed that table. */
    SourceRecord withoutTable(int table) {
        UnaryOperator<String> forget = json -> {
            JsonNode tree = Json.read(json, JsonNode.class);
            tree.withObjectProperty(TABLES).remove(Integer.toString(table));
            return Json.write(tree);
        };
        var draft = new RecordDraft(this);
        draft.position = position.map(forget);
        draft.positionBeforeReset = positionBeforeReset.map(forget);
        draft.columnNames = new HashMap<>(columnNames);
        draft.columnNames.remove(table);
        draft.staleRows = staleRows.map(stale -> stale.withoutTable(table));
        draft.copied = copiedAmong(id -> id != table);
        return draft.finish();
    }

    /** For when all that the source has committed to these tables can be read, and equals their origins. */
    SourceRecord withCopied(Collection<Target> tables) {
        return withCopied(tables.stream()
                .filter(table -> spec.tables().containsKey(table.name()))
                .collect(Collectors.toMap(Target::id, table -> spec.tables().get(table.name()))));
    }

    /** The same, given their origins by {@link Target#id}. */
    public SourceRecord withCopied(Map<Integer, String> origins) {
        var draft = new RecordDraft(this);
        draft.copied = Optional.of(origins);
        return draft.finish();
    }

    /** With the position that it had when it was reset, if it has had none since. */
    public Optional<SourceRecord> beforeReset() {
        return positionBeforeReset.filter(_ -> position.isEmpty()).map(last -> {
            var draft = new RecordDraft(this);
            draft.position = Optional.of(last);
            return draft.finish();
        });
    }

    private Optional<Map<Integer, String>> copiedAmong(Predicate<Integer> isKept) {
        return copied.map(all -> {
            var kept = new TreeMap<>(all);
            kept.keySet().removeIf(isKept.negate());
            return kept;
        });
    }

    public SourceRecord withConnectorSettings(Optional<Map<String, String>> checked) {
        var draft = new RecordDraft(this);
        draft.connectorSettings = checked;
        return draft.finish();
    }

    public SourceRecord withPassedConnector(Optional<Map<String, String>> checked, int level) {
        var draft = new RecordDraft(withConnectorSettings(checked));
        draft.connectorLevel = checked.map(_ -> level);
        return draft.finish();
    }

    public SourceRecord withFailedConnector(long atMillis) {
        var draft = new RecordDraft(this);
        draft.connectorSettings = Optional.empty();
        draft.connectorFailedAtMillis = connectorOf(spec).map(_ -> atMillis);
        return draft.finish();
    }

    SourceRecord with(Optional<Inheritance> left) {
        var draft = new RecordDraft(this);
        draft.inheritance = left;
        return draft.finish();
    }

    /** The same, with its position put in the terms of another cluster's tables. */
    public <P> SourceRecord translate(Class<P> type, UnaryOperator<P> translation) {
        var draft = new RecordDraft(this);
        draft.position = positionAs(type).map(translation).map(Json::write);
        return draft.finish();
    }

    /** The same, with all else put in those terms. {@code tables} has them by their ids in the cluster that was saved. */
    public SourceRecord restoredInto(Map<Integer, Catalog.Writable> tables) {
        var ids = new HashMap<Integer, Integer>();
        var names = new HashMap<Integer, Map<Integer, String>>();
        tables.forEach((former, table) -> {
            ids.put(former, table.store().id().number());
            if (columnNames.containsKey(former)) {
                names.put(ids.get(former), bySlot(columnNames.get(former).values(), table));
            }
        });
        var draft = new RecordDraft(this);
        draft.columnNames = names;
        // A reset gave up the rows of the cluster that was saved, and not those of a restored one.
        draft.wasReset = false;
        draft.staleRows = staleRows.map(stale -> stale.renumber(ids));
        draft.inexactColumns = inexactColumns.map(byTable -> Target.renumber(byTable, ids));
        draft.connectorSettings = Optional.empty();
        draft.inheritance = inheritance.map(rows -> rows.renumber(ids));
        draft.copied = copied.map(byTable -> Target.renumber(byTable, ids));
        return draft.finish();
    }

    /** A restored table has other slots. If one name has gone and another has come, the column may have been renamed. */
    private Map<Integer, String> bySlot(Collection<String> known, Catalog.Writable table) {
        Map<Integer, String> now = originNames(table);
        Iterator<String> gone = known.stream()
                .filter(name -> !now.containsValue(name) && !TableDefinition.isRowId(name))
                .iterator();
        var names = new HashMap<Integer, String>();
        now.forEach((slot, name) -> {
            if (known.contains(name) || gone.hasNext()) {
                names.put(slot, known.contains(name) ? name : gone.next());
            }
        });
        return names;
    }

    private Map<Integer, String> originNames(Catalog.Writable table) {
        return Target.originNames(table, matcherOf(table));
    }

    private ColumnMatcher matcherOf(Catalog.Writable table) {
        return new ColumnMatcher(
                spec,
                table.definition().name(),
                List.copyOf(table.namesByFirstSlot().values()));
    }

    /** Whether it has followed this table, but not all the columns of this definition that it is to. */
    public boolean lacksColumnsOf(Catalog.Writable table) {
        Map<Integer, String> known = columnNames.get(table.store().id().number());
        return known != null && !known.keySet().containsAll(originNames(table).keySet());
    }

    InexactColumns inexactColumnsOf(Catalog.Writable table) {
        InexactColumns noted =
                inexactColumns.orElse(Map.of()).getOrDefault(table.store().id().number(), InexactColumns.NONE);
        return wasReset ? noted.withoutAssumedScales() : noted;
    }

    SourceRecord currentAt(long millis) {
        var draft = new RecordDraft(this);
        draft.currentAtMillis = millis;
        return draft.finish();
    }

    SourceRecord advance(
            Object next,
            long moreChanges,
            long moreRejected,
            Collection<Target> targets,
            Predicate<Target> isUnfilled,
            StaleRows stale) {
        var draft = new RecordDraft(this);
        draft.position = Optional.of(Json.write(next));
        draft.wasReset = false;
        draft.resetTables = Optional.empty();
        draft.losses = Optional.empty();
        draft.copied = copiedAmong(id -> targets.stream().anyMatch(target -> target.id() == id));
        draft.changes += moreChanges;
        draft.rejected += moreRejected;
        draft.columnNames = targets.stream()
                .collect(Collectors.toMap(
                        Target::id,
                        target -> isUnfilled.test(target) ? target.originNamesInSight() : target.originNames()));
        draft.staleRows = Optional.of(stale).filter(_ -> !stale.keys().isEmpty());
        draft.positionBeforeReset = Optional.empty();
        draft.inexactColumns = Optional.of(targets.stream()
                .collect(Collectors.toMap(
                        Target::id,
                        target -> isUnfilled.test(target)
                                ? target.inexactColumnsSince(inexactColumnsOf(target.table()))
                                : target.inexactColumns())));
        return draft.finish();
    }
}
