package dev.shunt.planner.tables;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.parse.RenamingComments;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Changes base tables without touching a row. What would need the rows tested or rewritten is refused. */
public final class BaseTables {
    /** A scan carries its table's missing values. This leaves room for those of columns that are added later. */
    private static final long MAX_CARRIED_BYTES = 32 << 20;

    private final boolean allowDataLoss;
    private final List<SourceFile> liveSources;
    private Optional<List<Renaming>> liveRenamings = Optional.empty();
    private final Map<String, Writable> tables = new LinkedHashMap<>();
    private final List<TableChange> changes = new ArrayList<>();

    public BaseTables(
            Map<String, Writable> live,
            List<SourceFile> liveSources,
            Graph desired,
            boolean allowDataLoss,
            IntSupplier numbers) {
        this.allowDataLoss = allowDataLoss;
        this.liveSources = liveSources;
        var names = FormerNames.ofTables(desired, live.keySet(), this::isLive);
        for (TableDefinition table : desired.tables()) {
            Writable before = live.get(names.liveName(table.name()));
            tables.put(
                    table.name(),
                    before == null ? create(table, new StoreId(numbers.getAsInt())) : alter(before, table, desired));
        }
        for (String name : names.dropped()) {
            if (!ClockTables.has(name)) {
                permitLoss("table " + name, names);
            }
            note(name, Action.DROP, "its rows are freed after the swap");
        }
    }

    public Map<String, Writable> tables() {
        return tables;
    }

    public List<TableChange> changes() {
        return changes;
    }

    /** Whether every one of these tables' columns stays as it is. */
    public boolean keepsAllOf(Map<String, Writable> live) {
        return live.entrySet().stream()
                .allMatch(table -> tables.containsKey(table.getKey())
                        && tables.get(table.getKey())
                                .definition()
                                .columns()
                                .containsAll(table.getValue().definition().columns()));
    }

    private Writable create(TableDefinition table, StoreId id) {
        note(table.name(), Action.CREATE, "it starts empty");
        List<Expression.Constant> missing =
                table.columns().stream().map(ColumnDefinition::defaultValue).toList();
        if (Slots.storedBytes(missing) > MAX_CARRIED_BYTES) {
            // No row of a new table lacks a slot, so these values are never read.
            missing = table.columns().stream()
                    .map(column -> new Expression.Constant(null, column.type()))
                    .toList();
        }
        return new Writable(
                table,
                new Store.Table(id, table.primaryKey(), missing),
                IntStream.range(0, missing.size()).boxed().toList());
    }

    private Writable alter(Writable before, TableDefinition table, Graph desired) {
        var names = FormerNames.ofColumns(
                desired,
                table,
                names(before.definition()),
                renaming -> isLive(new Renaming(before.definition().name(), renaming.column(), renaming.formerName())));
        if (before.definition().equals(table)) {
            return before;
        }
        if (!keyNames(before.definition())
                .equals(keyNames(table).stream().map(names::liveName).toList())) {
            throw Slots.refusal("change the primary key of " + table.name(), "its rows are stored by it");
        }
        names.dropped().forEach(name -> permitLoss("column " + table.name() + "." + name, names));
        var slots = new Slots(before, table);
        var reasons = new ArrayList<String>();
        if (!before.definition().name().equals(table.name())) {
            reasons.add("it was " + before.definition().name());
        }
        for (ColumnDefinition column : table.columns()) {
            String liveName = names.liveName(column.name());
            int position = names(before.definition()).indexOf(liveName);
            if (position < 0) {
                slots.add(column);
            } else {
                slots.keep(position, column);
            }
            if (!liveName.equals(column.name())) {
                reasons.add(column.name() + " was " + liveName);
            }
        }
        Writable after = slots.table();
        reasons.add(
                after.conversions().equals(before.conversions())
                        ? "its stored rows are valid as they are, and read a new column as its default"
                        : "its stored rows stay as they are, and are converted to the wider type on read");
        note(table.name(), Action.ALTER, String.join("; ", reasons));
        return after;
    }

    /** Few plans ask, so the live text is parsed only then. */
    private boolean isLive(Renaming renaming) {
        liveRenamings = liveRenamings.or(() -> Optional.of(RenamingComments.in(liveSources)));
        return liveRenamings.orElseThrow().contains(renaming);
    }

    private void permitLoss(String what, FormerNames names) {
        if (!allowDataLoss) {
            throw new Refusal("Dropping %s would lose its data. To drop it, pass --allow-data-loss.%s"
                    .formatted(
                            what,
                            names.addsAny()
                                    ? " If it was renamed, write /* renamed from OLD_NAME */ just after the new name."
                                    : ""));
        }
    }

    private void note(String name, Action action, String reason) {
        changes.add(new TableChange(name, action, ChangeClass.METADATA, reason, "", List.of()));
    }

    private static List<String> names(TableDefinition table) {
        return table.columns().stream().map(ColumnDefinition::name).toList();
    }

    private static List<String> keyNames(TableDefinition table) {
        return table.primaryKey().stream().map(names(table)::get).toList();
    }
}
