package dev.shunt.planner.tables;

import dev.shunt.algebra.Expiry;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.Refusal;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds the tables of totals that a change leaves partial. The expired rows are gone, so a total stays whole only if it goes on being
 * given the same of the same rows. Tables and columns are told apart by where they are stored, so new names and wider types are no change.
 */
public final class TotalsChanges {
    private TotalsChanges() {}

    /**
     * @param totals the live table
     * @param change completes "... would lose data"
     */
    public record Loss(Writable totals, String change, String effect) {}

    /** An expression without the types that make no difference to its value. */
    private sealed interface Formula {
        record Column(int index) implements Formula {}

        record Constant(Optional<String> text) implements Formula {}

        record Call(Function function, List<Formula> arguments, Type type) implements Formula {}
    }

    public static List<Loss> between(Catalog live, Catalog next) {
        return live.tables().values().stream()
                .filter(table -> table.definition().expiry().isPresent())
                .sorted(Comparator.comparing(table -> table.definition().name()))
                .flatMap(before -> next.counterpartOf(before).stream()
                        .filter(after -> after.definition().expiry().isPresent())
                        .flatMap(after -> rollupsOf(before).stream()
                                .flatMap(rollup -> lossOf(rollup, before, after, live, next).stream())))
                .toList();
    }

    static void permit(Catalog live, Catalog next, boolean allowDataLoss) {
        between(live, next).stream().filter(_ -> !allowDataLoss).findFirst().ifPresent(loss -> {
            throw new Refusal(
                    "%s would lose data: %s. To go on, pass --allow-data-loss.".formatted(loss.change, loss.effect));
        });
    }

    /** The tables of totals to which this table's rows have not been added so far. */
    static List<String> addedTo(Writable before, Writable after, Catalog live, Catalog next) {
        return rollupsOf(after).stream()
                .map(Expiry.Rollup::table)
                .filter(name -> live.counterpartOf(next.tables().get(name))
                        .flatMap(totals -> rollupInto(totals, before))
                        .isEmpty())
                .toList();
    }

    private static Optional<Loss> lossOf(
            Expiry.Rollup old, Writable before, Writable after, Catalog live, Catalog next) {
        String rows = after.definition().name();
        Writable totals = live.tables().get(old.table());
        Optional<Expiry.Rollup> kept = next.counterpartOf(totals).flatMap(later -> rollupInto(later, after));
        if (kept.isEmpty()) {
            return Optional.of(new Loss(
                    totals,
                    "No longer adding the expiring rows of %s to %s".formatted(rows, old.table()),
                    "%s will lack the rows of %s that expire from now on".formatted(old.table(), rows)));
        }
        Expiry.Rollup rollup = kept.get();
        Writable later = next.tables().get(rollup.table());
        IntUnaryOperator moved = column -> PeriodChanges.columnIn(after, before, column);
        boolean hasSameRows = isSame(old.filter(), rollup.filter(), moved);
        List<String> partial = IntStream.range(0, rollup.terms().size())
                .filter(column -> {
                    int former = PeriodChanges.columnIn(totals, later, column);
                    return former < 0
                            || !isSame(old.terms().get(former), rollup.terms().get(column), moved);
                })
                .mapToObj(column -> rollup.table() + "."
                        + later.definition().columns().get(column).name())
                .toList();
        return Optional.of(new Loss(
                        totals,
                        "Changing what the expiring rows of %s add to %s".formatted(rows, rollup.table()),
                        "the rows of %s that have expired cannot be added again, so %s will be right only for those that expire from now on"
                                .formatted(rows, hasSameRows ? String.join(", ", partial) : rollup.table())))
                .filter(_ -> !hasSameRows || !partial.isEmpty());
    }

    private static List<Expiry.Rollup> rollupsOf(Writable table) {
        return table.definition().expiry().map(Expiry::rollups).orElse(List.of());
    }

    private static Optional<Expiry.Rollup> rollupInto(Writable totals, Writable expiring) {
        return rollupsOf(expiring).stream()
                .filter(rollup -> rollup.table().equals(totals.definition().name()))
                .findFirst();
    }

    private static boolean isSame(Expiry.Term old, Expiry.Term term, IntUnaryOperator moved) {
        return old.fold() == term.fold()
                && isSame(old.value(), term.value(), moved)
                && isSame(old.filter(), term.filter(), moved);
    }

    private static boolean isSame(Expression old, Expression next, IntUnaryOperator moved) {
        return formulaOf(old, moved).equals(formulaOf(next, IntUnaryOperator.identity()));
    }

    private static Formula formulaOf(Expression value, IntUnaryOperator columns) {
        return switch (value) {
            case Expression.Column column -> new Formula.Column(columns.applyAsInt(column.index()));
            case Expression.Constant constant ->
                new Formula.Constant(Optional.ofNullable(constant.value())
                        .map(known -> known instanceof BigDecimal number
                                ? number.stripTrailingZeros().toPlainString()
                                : ValueText.format(known)));
            case Expression.Call call
            when call.function() == Function.CAST && keeps(call.argument(0), call.type()) ->
                formulaOf(call.argument(0), columns);
            case Expression.Call call ->
                new Formula.Call(
                        call.function(),
                        call.arguments().stream()
                                .map(argument -> formulaOf(argument, columns))
                                .toList(),
                        call.type().kind().integral()
                                ? Type.BIGINT
                                : call.function() == Function.CAST
                                        ? call.type()
                                        : call.type().unconstrained());
            case Expression.Parameter _ -> throw new IllegalArgumentException("A definition has no parameters");
        };
    }

    /** Whether a cast gives the same value, unless it fails. */
    private static boolean keeps(Expression value, Type to) {
        Type.Kind from = value.type().kind();
        if (to.kind() == Type.Kind.NUMERIC && (from.integral() || from == Type.Kind.NUMERIC)) {
            return to.precision() == Type.UNCONSTRAINED || Facts.scale(value).orElse(Integer.MAX_VALUE) <= to.scale();
        }
        return to.includes(value.type()) || (from.integral() && to.kind().integral());
    }
}
