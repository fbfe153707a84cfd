package dev.shunt.planner.tables;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * How the live rows become those of a table's next definition, and which of them cannot.
 *
 * @param identity the values that name a live row in a message
 * @param origins for each column of {@code table}, its live value. Empty if the column is new
 */
public record Refit(Writable table, Source rows, List<Expression> identity, List<Optional<Origin>> origins) {
    public record Origin(Expression value, boolean notNull) {}

    /** A row does not fit if the condition holds for it. {@code error} is as from FAILURE_OF. */
    private record Fault(Expression condition, String error, Expression value) {}

    /** For a table that keeps its store, in which a column is known by its first slot. */
    public static Refit inPlace(Catalog live, Writable before, Writable after) {
        var liveNames = new ArrayList<Optional<String>>(
                Collections.nCopies(after.slots().size(), Optional.empty()));
        after.namesByFirstSlot()
                .forEach((slot, name) -> liveNames.set(
                        names(after.definition()).indexOf(name),
                        Optional.ofNullable(before.namesByFirstSlot().get(slot))));
        return of(live, before, after, liveNames);
    }

    /** For a table with a store of its own, in which a column is known by its name. */
    static Refit copying(Catalog live, Writable before, Writable after) {
        List<String> had = names(before.definition());
        return of(
                live,
                before,
                after,
                names(after.definition()).stream()
                        .map(name -> Optional.of(name).filter(had::contains))
                        .toList());
    }

    private static Refit of(Catalog live, Writable before, Writable after, List<Optional<String>> liveNames) {
        TableDefinition old = before.definition();
        Flow read = live.relations().get(old.name()).flows().getFirst();
        return new Refit(
                after,
                read.source(),
                old.primaryKey().stream().map(read.columns()::get).toList(),
                liveNames.stream()
                        .map(name -> name.map(names(old)::indexOf)
                                .map(column -> new Origin(read.columns().get(column), isRequired(old, column))))
                        .toList());
    }

    /** Whether some row may not fit. */
    public boolean testsRows() {
        return !faults().isEmpty();
    }

    /** Never NULL. */
    public Expression misfits() {
        return Expressions.or(faults().stream().map(Fault::condition).toList());
    }

    /** The rows of a check: the first error of each row that does not fit, its identity, and the values that were tested. */
    Flow failingRows() {
        var branches = new ArrayList<Expression>();
        var shown = new LinkedHashSet<>(identity);
        for (Fault fault : faults()) {
            branches.addAll(List.of(fault.condition, new Expression.Constant(fault.error, Type.TEXT)));
            shown.add(fault.value);
        }
        branches.add(new Expression.Constant(null, Type.TEXT));
        var columns = new ArrayList<Expression>(List.of(new Expression.Call(Function.CASE, branches, Type.TEXT)));
        columns.addAll(shown);
        return new Flow(rows, misfits(), List.copyOf(columns), Expression.ONE);
    }

    /** The rows that fit, as the slots of a table that has no others than its columns'. */
    Flow convertedRows() {
        var slots = new Expression[origins.size()];
        for (int column = 0; column < slots.length; column++) {
            ColumnDefinition definition = table.definition().columns().get(column);
            slots[table.slots().get(column)] = origins.get(column)
                    .map(origin -> new TypeChange(origin.value.type(), definition.type()).convert(origin.value))
                    .orElseGet(() -> definition.equals(TableDefinition.ROW_ID) ? rowId() : definition.defaultValue());
        }
        return new Flow(
                rows, testsRows() ? Expressions.not(misfits()) : Expression.TRUE, List.of(slots), Expression.ONE);
    }

    /** For a table that gives up its key. It must be the same whenever the row is retracted, so it is a hash of that key. */
    private Expression rowId() {
        List<Expression> parts = identity.stream()
                .map(part -> Calls.of(Function.MD5, Calls.cast(part, Type.TEXT)))
                .toList();
        return Calls.cast(Calls.of(Function.MD5, Calls.of(Function.CONCAT, parts)), TableDefinition.ROW_ID.type());
    }

    private List<Fault> faults() {
        var faults = new ArrayList<Fault>();
        for (int column = 0; column < origins.size(); column++) {
            ColumnDefinition definition = table.definition().columns().get(column);
            if (origins.get(column).orElse(null) instanceof Origin(Expression value, boolean notNull)) {
                Expression isNull = Calls.of(Function.IS_NULL, value);
                if (isRequired(table.definition(), column) && !notNull) {
                    String error = "%s: null value in column \"%s\" violates not-null constraint"
                            .formatted(SqlState.NOT_NULL_VIOLATION, definition.name());
                    faults.add(new Fault(isNull, error, value));
                }
                var change = new TypeChange(value.type(), definition.type());
                if (!change.losesNothing()) {
                    String error = "%s: the value in column \"%s\" does not fit the type %s"
                            .formatted(
                                    SqlState.DATATYPE_MISMATCH,
                                    definition.name(),
                                    definition.type().sqlName());
                    faults.add(new Fault(
                            Expressions.and(List.of(Expressions.not(isNull), Expressions.not(change.fits(value)))),
                            error,
                            value));
                }
            }
        }
        return faults;
    }

    static boolean isRequired(TableDefinition table, int column) {
        return table.columns().get(column).notNull() || table.primaryKey().contains(column);
    }

    static List<String> names(TableDefinition table) {
        return table.columns().stream().map(ColumnDefinition::name).toList();
    }
}
