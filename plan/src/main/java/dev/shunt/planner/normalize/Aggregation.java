package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Attribute.Measure.Kind;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Derivation;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Interval;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Writes each SQL aggregate as a formula over counts, sums and extremes. */
final class Aggregation {
    /** The argument is NULL for the rows that FILTER leaves out. */
    record Call(AggregateCall.Kind kind, Term argument, boolean distinct, Type type) {}

    /** Gives one measure of each group. */
    interface Measurer {
        Term measure(Kind kind, Term argument);
    }

    private static final Set<Function> PICKING = EnumSet.of(
            Function.AND,
            Function.OR,
            Function.NOT,
            Function.EQUAL,
            Function.NOT_EQUAL,
            Function.NOT_DISTINCT,
            Function.IN,
            Function.IS_NULL);

    private Aggregation() {}

    static NormalRelation of(Rows rows, List<Term> keys, List<Call> calls) {
        if (!keys.isEmpty() && Dependencies.of(rows, keys).fixesRow()) {
            var columns = new ArrayList<>(keys);
            calls.forEach(call -> columns.add(formula(call, call.argument(), Aggregation::ofOneRow)));
            return new NormalRelation(rows, columns);
        }
        List<Term> lifted = rows.conditions().stream()
                .filter(condition -> picksCategories(condition, keys))
                .toList();
        if (!lifted.isEmpty()) {
            return filteredAfter(rows, keys, calls, lifted);
        }
        return EarlyRollUp.of(rows, keys, calls).orElseGet(() -> grouped(rows, keys, calls));
    }

    private static NormalRelation grouped(Rows rows, List<Term> keys, List<Call> calls) {
        var columns = new ArrayList<Term>();
        NormalGrouping grouping = NormalGrouping.of(rows, keys);
        keys.forEach(key -> columns.add(grouping.restate(key)));
        for (Call call : calls) {
            boolean countsRepeats = call.kind() == AggregateCall.Kind.COUNT
                    || call.kind() == AggregateCall.Kind.SUM
                    || call.kind() == AggregateCall.Kind.AVG;
            NormalGrouping.Values values = call.distinct() && countsRepeats
                    ? grouping.distinct(call.argument())
                    : new NormalGrouping.Values(call.argument(), grouping::measure);
            columns.add(formula(call, values.value(), values.measurer()));
        }
        return new NormalRelation(Rows.of(grouping.group()), columns);
    }

    /**
     * Whether the condition only picks some values of one key that is text or a flag. Such a key has few values, so it
     * is cheap to keep the groups of all, and then views that pick differently share them.
     */
    private static boolean picksCategories(Term condition, List<Term> keys) {
        return keys.stream()
                .filter(key -> key.type().kind().textual() || key.type().kind() == Type.Kind.BOOLEAN)
                .anyMatch(key -> picksValuesOf(key, condition) && !(key instanceof Term.Literal));
    }

    private static boolean picksValuesOf(Term key, Term condition) {
        return condition.equals(key)
                || (condition instanceof Term.Call call
                        && PICKING.contains(call.function())
                        && call.arguments().stream()
                                .allMatch(part -> part instanceof Term.Literal || picksValuesOf(key, part)));
    }

    /** A condition on the keys passes or fails each group whole, so it may as well be tested on the groups. */
    static NormalRelation filteredAfter(Rows rows, List<Term> keys, List<Call> calls, List<Term> lifted) {
        var canonical = new Canonical(
                rows.instances(),
                rows.conjuncts().stream()
                        .filter(conjunct -> !lifted.contains(conjunct))
                        .toList());
        NormalRelation groups = of(
                canonical.rows(),
                canonical.restate(keys),
                calls.stream()
                        .map(call ->
                                new Call(call.kind(), canonical.restate(call.argument()), call.distinct(), call.type()))
                        .toList());
        Term condition = Derivation.derive(
                        Terms.and(lifted),
                        part -> Optional.of(keys.indexOf(part))
                                .filter(key -> key >= 0)
                                .map(groups.columns()::get))
                .orElseThrow();
        return groups.where(condition);
    }

    static Term ofOneRow(Kind kind, Term argument) {
        return switch (kind) {
            case COUNT -> Terms.call(Function.CASE, Type.BIGINT, argument, Terms.ONE, Terms.ZERO);
            case TOTAL -> Terms.call(Function.COALESCE, Type.NUMERIC, argument, number(0));
            case SUM, MIN, MAX -> argument;
        };
    }

    private static Term formula(Call call, Term value, Measurer measurer) {
        Type type = Type.of(call.type().kind());
        return TermLogic.normalize(
                switch (call.kind()) {
                    case COUNT -> count(Terms.present(value), measurer);
                    case SUM -> Terms.cast(sum(value, measurer), type);
                    case AVG -> {
                        Type divisor = type.kind() == Type.Kind.NUMERIC ? Type.NUMERIC : Type.DOUBLE;
                        yield Terms.call(
                                Function.DIVIDE,
                                type,
                                Terms.cast(sum(value, measurer), type),
                                Terms.cast(nonZero(count(Terms.present(value), measurer)), divisor));
                    }
                    case MIN -> measurer.measure(Kind.MIN, value);
                    case MAX -> measurer.measure(Kind.MAX, value);
                    case BOOL_OR -> ifAny(value, positive(count(value, measurer)), measurer);
                    case BOOL_AND -> {
                        Term falsehoods = count(Terms.test(Function.NOT, value), measurer);
                        yield ifAny(value, Terms.test(Function.EQUAL, falsehoods, Terms.ZERO), measurer);
                    }
                });
    }

    private static Term count(Term filter, Measurer measurer) {
        return measurer.measure(Kind.COUNT, TermLogic.normalize(filter));
    }

    private static Term sum(Term value, Measurer measurer) {
        return switch (value.type().kind()) {
            case DOUBLE -> sumOfDoubles(value, measurer);
            case INTERVAL -> sumOfIntervals(value, measurer);
            default -> measurer.measure(Kind.SUM, value);
        };
    }

    /**
     * Finite values are added exactly, so that a delete undoes an insert. Of the others NaN is the greatest, so the
     * least plus the greatest is what they add up to.
     */
    private static Term sumOfDoubles(Term value, Measurer measurer) {
        Term exact = Terms.call(Function.EXACT_NUMERIC, Type.NUMERIC, value);
        Term notFinite = Terms.when(Terms.test(Function.IS_NULL, exact), value);
        return Terms.call(
                Function.COALESCE,
                Type.DOUBLE,
                Terms.call(
                        Function.ADD,
                        Type.DOUBLE,
                        measurer.measure(Kind.MIN, notFinite),
                        measurer.measure(Kind.MAX, notFinite)),
                ifAny(value, Terms.cast(measurer.measure(Kind.TOTAL, exact), Type.DOUBLE), measurer));
    }

    /** An interval's months, days and time add up apart, so each field is totalled alone. */
    private static Term sumOfIntervals(Term value, Measurer measurer) {
        record Field(String name, Interval unit) {}
        List<Field> fields = List.of(
                new Field("year", new Interval(12, 0, 0)),
                new Field("month", new Interval(1, 0, 0)),
                new Field("day", new Interval(0, 1, 0)),
                new Field("hour", new Interval(0, 0, 3_600_000_000L)),
                new Field("minute", new Interval(0, 0, 60_000_000L)),
                new Field("microseconds", new Interval(0, 0, 1)));
        Term sum = Terms.literal(new Interval(0, 0, 0), Type.INTERVAL);
        for (Field field : fields) {
            Term part = Terms.call(Function.EXTRACT, Type.NUMERIC, Terms.literal(field.name(), Type.TEXT), value);
            Term total = Terms.cast(measurer.measure(Kind.TOTAL, part), Type.DOUBLE);
            Term unit = Terms.literal(field.unit(), Type.INTERVAL);
            sum = Terms.call(
                    Function.ADD, Type.INTERVAL, sum, Terms.call(Function.MULTIPLY, Type.INTERVAL, unit, total));
        }
        return ifAny(value, sum, measurer);
    }

    private static Term ifAny(Term value, Term result, Measurer measurer) {
        return Terms.when(positive(count(Terms.present(value), measurer)), result);
    }

    static Term positive(Term count) {
        return Risks.isPositive(count) ? Terms.TRUE : Terms.test(Function.LESS, Terms.ZERO, count);
    }

    private static Term nonZero(Term count) {
        return Risks.isPositive(count) ? count : Terms.call(Function.NULLIF, Type.BIGINT, count, Terms.ZERO);
    }

    private static Term number(long value) {
        return Terms.literal(BigDecimal.valueOf(value), Type.NUMERIC);
    }
}
