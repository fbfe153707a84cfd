package dev.shunt.planner.tables;

import static dev.shunt.planner.tables.Refit.keyNames;
import static dev.shunt.planner.tables.Refit.names;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.parse.RenamingComments;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.GraphText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each desired table its store and slots. Most changes touch no row. One that some row may not fit has a {@link Refit}, and so has
 * one of the key, which takes a new store.
 */
public final class BaseTables {
    /** A scan carries its table's missing values. This leaves room for those of columns that are added later. */
    private static final long MAX_CARRIED_BYTES = 32 << 20;

    private final Catalog catalog;
    private final IntSupplier numbers;
    private final Moves moves;
    private final List<String> castInUtc = new ArrayList<>();
    private final List<String> dropped;
    private final List<Refit> refits = new ArrayList<>();
    private final boolean allowDataLoss;

    private final List<SourceFile> liveSources;
    private Optional<List<Renaming>> liveRenamings = Optional.empty();
    private final Map<String, Writable> tables = new LinkedHashMap<>();
    private final List<TableChange> changes = new ArrayList<>();

    public BaseTables(
            Catalog catalog, List<SourceFile> liveSources, Graph desired, boolean allowDataLoss, IntSupplier numbers) {
        Map<String, Writable> live = catalog.tables();
        this.catalog = catalog;
        this.numbers = numbers;
        this.allowDataLoss = allowDataLoss;
        this.liveSources = liveSources;
        var names = FormerNames.ofTables(desired, live.keySet(), this::isLive);
        moves = new Moves(catalog, desired, names, this::isLive);
        dropped = names.dropped();
        for (TableDefinition table : desired.tables()) {
            Writable before = live.get(names.liveName(table.name()));
            tables.put(table.name(), before == null ? create(table) : alter(before, table));
        }
        for (String name : dropped) {
            if (!ClockTables.has(name) && !moves.keepsTable(live.get(name))) {
                permitLoss("table " + name, names);
            }
            note(name, Action.DROP, "its rows are freed after the swap");
        }
        TotalsChanges.permit(catalog, new Catalog(tables, Map.of()), allowDataLoss);
    }

    public Map<String, Writable> tables() {
        return tables;
    }

    public List<TableChange> changes() {
        return changes;
    }

    /** In a graph with a zone of its own, nobody would expect a stored time to be cast in UTC. */
    public void requireNoCastIn(List<SourceFile> desired) {
        Stream.concat(castInUtc.stream(), refits.stream().flatMap(refit -> refit.castInUtc().stream()))
                .findFirst()
                .filter(_ ->
                        new GraphText(desired).sqlOf(Definition.TimeZone.NAME).isPresent())
                .ifPresent(column -> {
                    throw new Refusal(
                            ("Cannot change the type of %s: stored values are cast in UTC, and the graph sets a time zone."
                                            + " Add a new column, fill it with UPDATE, and drop the old one.")
                                    .formatted(column));
                });
    }

    public List<Refit> refits() {
        return refits;
    }

    /** Those that are not live, and have rows by the swap. */
    public List<Store.Table> filledStores() {
        return refits.stream()
                .filter(Refit::fillsAStore)
                .map(refit -> refit.table().store())
                .toList();
    }

    /** Whether every one of these tables' columns stays as it is. */
    public boolean keepsAllOf(Map<String, Writable> live) {
        return refits.isEmpty()
                && live.entrySet().stream()
                        .allMatch(table -> tables.containsKey(table.getKey())
                                && tables.get(table.getKey())
                                        .definition()
                                        .columns()
                                        .containsAll(
                                                table.getValue().definition().columns()));
    }

    private Writable create(TableDefinition table) {
        Optional<Writable> origin = moves.originOf(table);
        List<Moves.Merge> merges = moves.mergesInto(table);
        if (origin.isPresent()) {
            return split(table, origin.get(), merges);
        }
        note(table.name(), Action.CREATE, "it starts empty" + moves.whyEmpty(table));
        return inNewStore(
                table, IntStream.range(0, table.columns().size()).boxed().toList());
    }

    /** @param order the column of each slot */
    private Writable inNewStore(TableDefinition table, List<Integer> order) {
        List<ColumnDefinition> columns =
                order.stream().map(table.columns()::get).toList();
        List<Expression.Constant> missing =
                columns.stream().map(ColumnDefinition::defaultValue).toList();
        if (Slots.storedBytes(missing) > MAX_CARRIED_BYTES) {
            // No row of a new table lacks a slot, so these values are never read.
            missing = columns.stream()
                    .map(column -> new Expression.Constant(null, column.type()))
                    .toList();
        }
        List<Integer> key = table.primaryKey().stream().map(order::indexOf).toList();
        return new Writable(
                table,
                new Store.Table(new StoreId(numbers.getAsInt()), key, missing),
                IntStream.range(0, order.size()).mapToObj(order::indexOf).toList());
    }

    private Writable alter(Writable before, TableDefinition table) {
        TableDefinition old = before.definition();
        FormerNames names = moves.columnsOf(old, table);
        if (old.equals(table)) {
            return before;
        }
        names.dropped().stream()
                .filter(name -> !TableDefinition.isRowId(name) && !moves.keepsColumn(before, table, name))
                .forEach(name -> permitLoss("column " + table.name() + "." + name, names));
        List<Integer> positions = names(table).stream()
                .map(name -> names(old).indexOf(names.liveName(name)))
                .toList();
        var renamed = new ArrayList<String>();
        if (!old.name().equals(table.name())) {
            renamed.add("it was " + old.name());
        }
        names(table).stream()
                .filter(name -> !names.liveName(name).equals(name))
                .forEach(name -> renamed.add(name + " was " + names.liveName(name)));
        List<Moves.Merge> merges = moves.mergesInto(table);
        if (merges.isEmpty() && keepsKey(old, table, positions)) {
            return inPlace(before, table, positions, renamed);
        }
        // A copy is known by the table's name, and its rows expire by a column that is known by its name too.
        boolean mayRename = !merges.isEmpty()
                && old.name().equals(table.name())
                && old.expiry().stream()
                        .map(expiry -> names(old).get(expiry.column()))
                        .allMatch(time -> names.newName(time).equals(time));
        if (!renamed.isEmpty() && !mayRename) {
            throw new Refusal("Cannot %s %s together with a name (%s). Apply one, and then the other."
                    .formatted(merges.isEmpty() ? "change the key of" : "merge", table.name(), renamed.getFirst()));
        }
        return copy(before, LiveRows.of(catalog, before).renamed(names::newName), table, merges, renamed);
    }

    /** Rows are sorted and spread by their key as it is stored. */
    private static boolean keepsKey(TableDefinition old, TableDefinition table, List<Integer> positions) {
        return old.primaryKey()
                        .equals(table.primaryKey().stream().map(positions::get).toList())
                && table.primaryKey().stream()
                        .allMatch(column -> new TypeChange(
                                        old.columns().get(positions.get(column)).type(),
                                        table.columns().get(column).type())
                                .keepsForm());
    }

    private Writable inPlace(Writable before, TableDefinition table, List<Integer> positions, List<String> renamed) {
        var slots = new Slots(before, table);
        for (int column = 0; column < positions.size(); column++) {
            if (positions.get(column) < 0) {
                slots.add(table.columns().get(column));
            } else {
                slots.keep(positions.get(column), table.columns().get(column));
            }
        }
        Writable after = slots.table();
        boolean converts = !after.conversions().equals(before.conversions());
        var reasons = new ArrayList<>(renamed);
        PeriodChanges.permit(before, after, allowDataLoss);
        PeriodChanges.reason(before, after).ifPresent(reasons::add);
        table.floorMillis()
                .ifPresent(floor -> reasons.add(
                        "views of the last days drop the rows that they had passed by " + Instant.ofEpochMilli(floor)));
        Refit refit = Refit.inPlace(catalog, before, after);
        castInUtc.addAll(refit.castInUtc());
        if (refit.testsRows()) {
            reasons.add(
                    "its stored rows are tested, and stay as they are" + (converts ? ", to be converted on read" : ""));
            note(
                    refit,
                    Action.ALTER,
                    ChangeClass.BACKFILL,
                    String.join("; ", reasons),
                    "a row may not fit",
                    List.of(before));
        } else {
            reasons.add(
                    converts
                            ? "its stored rows stay as they are, and are converted to the wider type on read"
                            : "its stored rows are valid as they are, and read a new column as its default");
            note(table.name(), Action.ALTER, String.join("; ", reasons));
        }
        return after;
    }

    private Writable copy(
            Writable before, LiveRows rows, TableDefinition table, List<Moves.Merge> merges, List<String> renamed) {
        var reason = new StringBuilder();
        renamed.forEach(words -> reason.append(words).append("; "));
        reason.append("its rows are copied out of sight, " + describeKey(table) + describe(merges));
        Writable after = inNewStore(table, keyFirst(table));
        PeriodChanges.permit(before, after, allowDataLoss);
        PeriodChanges.reason(before, after)
                .ifPresent(more -> reason.append("; ").append(more));
        String obstacle = merges.isEmpty() ? "its rows are stored by their key" : "its rows lack those values";
        note(
                Refit.filling(Refit.Kind.COPIED, after, merged(rows, table, merges)),
                Action.ALTER,
                ChangeClass.GREEN,
                reason.toString(),
                obstacle,
                tablesOf(before, merges));
        return after;
    }

    private LiveRows merged(LiveRows first, TableDefinition table, List<Moves.Merge> merges) {
        LiveRows rows = first;
        for (Moves.Merge merge : merges) {
            String other = merge.from().definition().name();
            Optional<String> orphans = Optional.of(
                            "a row of %s has no row in %s, and would be lost".formatted(other, table.name()))
                    .filter(_ -> dropped.contains(other) && !allowDataLoss);
            rows = rows.joinedWith(LiveRows.of(catalog, merge.from()), merge.columns(), orphans, numbers);
        }
        return rows;
    }

    private static String describe(List<Moves.Merge> merges) {
        return merges.stream()
                .map(merge -> ", with %s from %s"
                        .formatted(
                                String.join(", ", merge.columns()),
                                merge.from().definition().name()))
                .collect(Collectors.joining());
    }

    private static List<Writable> tablesOf(Writable first, List<Moves.Merge> merges) {
        return Stream.concat(Stream.of(first), merges.stream().map(Moves.Merge::from))
                .toList();
    }

    private Writable split(TableDefinition table, Writable origin, List<Moves.Merge> merges) {
        boolean oneForEach = table.hasRowId() || keyNames(table).containsAll(keyNames(origin.definition()));
        Writable after = inNewStore(table, keyFirst(table));
        note(
                Refit.filling(
                        oneForEach ? Refit.Kind.COPIED : Refit.Kind.DISTINCT,
                        after,
                        merged(LiveRows.of(catalog, origin), table, merges)),
                Action.CREATE,
                ChangeClass.BACKFILL,
                "it starts with the %srows of %s, %s"
                        .formatted(
                                oneForEach ? "" : "distinct ",
                                origin.definition().name(),
                                describeKey(table) + describe(merges)),
                "it is split from a table with rows",
                tablesOf(origin, merges));
        return after;
    }

    private static String describeKey(TableDefinition table) {
        return table.hasRowId() ? "without a key" : "under the key (%s)".formatted(String.join(", ", keyNames(table)));
    }

    private static List<Integer> keyFirst(TableDefinition table) {
        return Stream.concat(
                        table.primaryKey().stream(),
                        IntStream.range(0, table.columns().size()).boxed())
                .distinct()
                .toList();
    }

    private void note(
            Refit refit, Action action, ChangeClass cost, String reason, String obstacle, List<Writable> read) {
        refits.add(refit);
        changes.add(new TableChange(
                refit.table().definition().name(),
                action,
                cost,
                reason,
                obstacle,
                read.stream().map(table -> table.definition().name()).toList()));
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
}
