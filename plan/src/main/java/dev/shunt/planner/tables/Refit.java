package dev.shunt.planner.tables;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.tables.LiveRows.Fault;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntSupplier;

/** How live rows become those of a table's next definition, and which of them cannot. */
public final class Refit {
    enum Kind {
        /** The table keeps its store. */
        TESTED,
        /** Each live row gives one. */
        COPIED,
        /** As from SELECT DISTINCT. A row in which all these columns are NULL gives none. */
        DISTINCT
    }

    private final Kind kind;
    private final Writable table;
    private final LiveRows rows;

    /** For each of the table's columns. Empty if it is new. */
    private final List<Optional<LiveRows.Column>> origins;

    private final List<Fault> faults;
    private final List<String> castInUtc = new ArrayList<>();

    private Refit(Kind kind, Writable table, LiveRows rows, List<Optional<String>> liveNames) {
        this.kind = kind;
        this.table = table;
        this.rows = rows;
        origins = liveNames.stream().map(name -> name.map(rows.columns()::get)).toList();
        faults = new ArrayList<>(rows.faults());
        for (int column = 0; column < origins.size(); column++) {
            addFaultsOf(column);
        }
    }

    /** For a table that keeps its store, in which a column is known by its first slot. */
    public static Refit inPlace(Catalog live, Writable before, Writable after) {
        var liveNames = new ArrayList<Optional<String>>(
                Collections.nCopies(after.slots().size(), Optional.empty()));
        after.namesByFirstSlot()
                .forEach((slot, name) -> liveNames.set(
                        names(after.definition()).indexOf(name),
                        Optional.ofNullable(before.namesByFirstSlot().get(slot))));
        return new Refit(Kind.TESTED, after, LiveRows.of(live, before), liveNames);
    }

    /** For a table with a new store, in which a column is known by its name. */
    static Refit filling(Kind kind, Writable table, LiveRows rows) {
        return new Refit(
                kind,
                table,
                rows,
                names(table.definition()).stream().map(Optional::of).toList());
    }

    Writable table() {
        return table;
    }

    /** The columns whose new values depend on a time zone. */
    List<String> castInUtc() {
        return castInUtc;
    }

    boolean fillsAStore() {
        return kind != Kind.TESTED;
    }

    /** Whether some row may not fit. */
    boolean testsRows() {
        return !faults.isEmpty();
    }

    /** Over the live row. It is never NULL. */
    public Expression misfits() {
        return Expressions.and(List.of(
                counts(), Expressions.or(faults.stream().map(Fault::condition).toList())));
    }

    private Expression counts() {
        return kind != Kind.DISTINCT
                ? Expression.TRUE
                : Expressions.or(origins.stream()
                        .flatMap(Optional::stream)
                        .map(origin -> Expressions.not(Calls.of(Function.IS_NULL, origin.value())))
                        .toList());
    }

    /** The hidden stores that it takes, each after its inputs. The live rows are scanned once for all that read them. */
    List<Store.Derived> stores(IntSupplier numbers) {
        var stores = new ArrayList<>(rows.stores());
        int fill = numbers.getAsInt();
        if (testsRows()) {
            stores.add(new Store.Check(
                    new StoreId(numbers.getAsInt()), RefitPlanning.filled(failingRows(), fill), Optional.empty()));
        }
        if (kind == Kind.COPIED) {
            stores.add(Store.Index.becoming(table.store(), RefitPlanning.filled(convertedRows(), fill)));
        } else if (kind == Kind.DISTINCT) {
            // Groups would give back their keys in a canonical form.
            Flow all = convertedRows();
            Flow apart = withSpellings(all);
            var distinct = new Store.Ranking(
                    new StoreId(numbers.getAsInt()),
                    apart.columns().size(),
                    RankKind.ROW_NUMBER,
                    List.of(),
                    OptionalLong.of(1),
                    RefitPlanning.filled(apart, fill),
                    Optional.empty());
            var once = new Flow(
                    new Source.Stored(distinct.id()),
                    Expression.TRUE,
                    Expressions.identity(
                            all.columns().stream().map(Expression::type).toList()),
                    Expression.ONE);
            stores.add(distinct);
            stores.add(Store.Index.becoming(table.store(), RefitPlanning.filled(once, numbers.getAsInt())));
        }
        return stores;
    }

    /** SQL calls 1 month and 30 days equal, but neither may stand for the other. With their texts they stay two rows, and collide. */
    private Flow withSpellings(Flow slots) {
        var columns = new ArrayList<>(slots.columns());
        for (int slot = 0; slot < slots.columns().size(); slot++) {
            Expression value = slots.columns().get(slot);
            if (!table.store().keyColumns().contains(slot) && !Facts.equalMeansSame(value)) {
                columns.add(Calls.cast(value, Type.TEXT));
            }
        }
        return new Flow(slots.source(), slots.filter(), List.copyOf(columns), Expression.ONE);
    }

    /** The first error of each row that does not fit, its identity, and the values that were tested. */
    private Flow failingRows() {
        var branches = new ArrayList<Expression>();
        var shown = new LinkedHashSet<>(rows.identity());
        for (Fault fault : faults) {
            branches.add(fault.condition());
            branches.add(new Expression.Constant(fault.state() + ": " + fault.message(), Type.TEXT));
            shown.addAll(fault.shown());
        }
        branches.add(new Expression.Constant(null, Type.TEXT));
        var columns = new ArrayList<Expression>(List.of(new Expression.Call(Function.CASE, branches, Type.TEXT)));
        columns.addAll(shown);
        return new Flow(rows.source(), misfits(), List.copyOf(columns), Expression.ONE);
    }

    /** The rows that fit, as the slots of a table that has no others than its columns'. */
    private Flow convertedRows() {
        var slots = new Expression[origins.size()];
        for (int column = 0; column < slots.length; column++) {
            ColumnDefinition definition = table.definition().columns().get(column);
            slots[table.slots().get(column)] = origins.get(column)
                    .map(origin -> new TypeChange(origin.value().type(), definition.type()).convert(origin.value()))
                    .orElseGet(() -> definition.equals(TableDefinition.ROW_ID) ? rowId() : definition.defaultValue());
        }
        var conditions = new ArrayList<>(List.of(counts()));
        faults.forEach(fault -> conditions.add(Expressions.not(fault.condition())));
        return new Flow(rows.source(), Expressions.and(conditions), List.of(slots), Expression.ONE);
    }

    /** For a table that gives up its key. It must be the same whenever the row is retracted, so it is a hash of that key. */
    private Expression rowId() {
        List<Expression> parts = rows.identity().stream()
                .map(part -> Calls.of(Function.MD5, Calls.cast(part, Type.TEXT)))
                .toList();
        return Calls.cast(Calls.of(Function.MD5, Calls.of(Function.CONCAT, parts)), TableDefinition.ROW_ID.type());
    }

    private void addFaultsOf(int column) {
        ColumnDefinition definition = table.definition().columns().get(column);
        String name = table.definition().name() + "." + definition.name();
        if (origins.get(column).orElse(null) instanceof LiveRows.Column(Expression value, boolean notNull)) {
            Expression isNull = Calls.of(Function.IS_NULL, value);
            if (isRequired(table.definition(), column) && !notNull) {
                String message =
                        "null value in column \"%s\" violates not-null constraint".formatted(definition.name());
                faults.add(new Fault(isNull, SqlState.NOT_NULL_VIOLATION, message, List.of(value)));
            }
            var change = new TypeChange(value.type(), definition.type());
            change.obstacle().ifPresent(why -> {
                throw new Refusal(
                        "Cannot change %s from %s to %s: %s. Add a new column, fill it with UPDATE, and drop the old one."
                                .formatted(
                                        name,
                                        change.from().sqlName(),
                                        change.to().sqlName(),
                                        why));
            });
            if (change.dependsOnTheZone()) {
                castInUtc.add(name);
            }
            if (!change.losesNothing()) {
                String message = "the value in column \"%s\" does not fit the type %s"
                        .formatted(definition.name(), definition.type().sqlName());
                Expression fails =
                        Expressions.and(List.of(Expressions.not(isNull), Expressions.not(change.fits(value))));
                faults.add(new Fault(fails, SqlState.DATATYPE_MISMATCH, message, List.of(value)));
            }
        } else if (isRequired(table.definition(), column)
                && definition.defaultValue().value() == null
                && !definition.equals(TableDefinition.ROW_ID)) {
            throw new Refusal(
                    "Cannot add %s as NOT NULL: the rows that are there would have no value. Give it a DEFAULT."
                            .formatted(name));
        }
    }

    static boolean isRequired(TableDefinition table, int column) {
        return table.columns().get(column).notNull() || table.primaryKey().contains(column);
    }

    static List<String> names(TableDefinition table) {
        return table.columns().stream().map(ColumnDefinition::name).toList();
    }

    static List<String> keyNames(TableDefinition table) {
        return table.primaryKey().stream().map(names(table)::get).toList();
    }
}
