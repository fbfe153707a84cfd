package dev.shunt.planner.normalize;

import static dev.shunt.value.Gregorian.MICROS_PER_HOUR;
import static dev.shunt.value.Gregorian.MICROS_PER_MINUTE;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Percentile;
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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes each SQL aggregate as a formula over counts, sums and extremes. */
final class Aggregation {
    /**
     * The argument is NULL for the rows that FILTER leaves out.
     *
     * @param percentile if present, it is wanted in place of the kind, which is MAX: of one row, the two are the same
     */
    record Call(AggregateCall.Kind kind, Term argument, boolean distinct, Type type, Optional<Percentile> percentile) {
        Call(AggregateCall.Kind kind, Term argument, boolean distinct, Type type) {
            this(kind, argument, distinct, type, Optional.empty());
        }

        Call over(Term other) {
            return new Call(kind, other, distinct, type, percentile);
        }
    }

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
        for (int i = 0; i < keys.size(); i++) {
            Optional<CarriedConstant> constant = CarriedConstant.of(keys.get(i));
            if (constant.isPresent() && !(keys.get(i) instanceof Term.Literal)) {
                return withConstantKey(rows, keys, calls, i, constant.get());
            }
        }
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

    private static NormalRelation withConstantKey(
            Rows rows, List<Term> keys, List<Call> calls, int key, CarriedConstant constant) {
        var others = new ArrayList<>(keys);
        others.set(key, constant.isPresent());
        NormalRelation groups = of(rows, others, calls);
        var columns = new ArrayList<>(groups.columns());
        columns.set(key, Terms.when(columns.get(key), constant.value()));
        return groups.with(columns);
    }

    /** A sum of doubles or intervals is exact while it is stored, and may not fit its type when it is read. */
    static List<Call> sumsThatCanOverflow(List<Call> calls) {
        return calls.stream()
                .filter(call -> call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG)
                .filter(call ->
                        call.type().kind() == Type.Kind.DOUBLE || call.type().kind() == Type.Kind.INTERVAL)
                .map(call -> new Call(AggregateCall.Kind.SUM, call.argument(), call.distinct(), call.type()))
                .distinct()
                .toList();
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
            columns.add(call.percentile()
                    .map(wanted -> grouping.percentile(wanted, call.argument()))
                    .orElseGet(() -> formula(call, values.value(), values.measurer())));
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
                        .map(call -> call.over(canonical.restate(call.argument())))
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
            case SUM, MIN, MAX, PERCENTILE -> argument;
        };
    }

    private static Term formula(Call call, Term value, Measurer measurer) {
        Type type = Type.of(call.type().kind());
        return TermLogic.normalize(
                switch (call.kind()) {
                    case COUNT -> count(Terms.present(value), measurer);
                    case SUM -> Terms.cast(sum(value, measurer), type);
                    case AVG ->
                        mean(
                                type,
                                Terms.cast(sum(value, measurer), type),
                                nonZero(count(Terms.present(value), measurer)));
                    case MIN -> measurer.measure(Kind.MIN, value);
                    case MAX -> measurer.measure(Kind.MAX, value);
                    case BOOL_OR -> ifAny(value, positive(count(value, measurer)), measurer);
                    case BOOL_AND -> {
                        Term falsehoods = count(Terms.test(Function.NOT, value), measurer);
                        yield ifAny(value, Terms.test(Function.EQUAL, falsehoods, Terms.ZERO), measurer);
                    }
                });
    }

    private static Term mean(Type type, Term sum, Term count) {
        Term divisor = Terms.cast(count, type.kind() == Type.Kind.NUMERIC ? Type.NUMERIC : Type.DOUBLE);
        Term quotient = Terms.call(Function.DIVIDE, type, sum, divisor);
        if (type.kind() != Type.Kind.DOUBLE) {
            return quotient;
        }
        // A division fails if it rounds to zero, but a mean does not. It does so at half of the least double or under.
        Term size = Terms.call(Function.ABS, type, sum);
        Term least = Terms.call(Function.MULTIPLY, type, divisor, Terms.literal(Double.MIN_VALUE, type));
        Term roundsToZero = Terms.test(Function.LESS_OR_EQUAL, size, Terms.call(Function.SUBTRACT, type, least, size));
        Term signedZero = Terms.call(Function.MULTIPLY, type, sum, Terms.literal(0.0, type));
        return Terms.call(Function.CASE, type, roundsToZero, signedZero, quotient);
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

    /**
     * An interval's months, days and time add up apart, so each field is totalled alone. An interval can only be
     * multiplied by a double, so the time is split into hours and the rest, for which both products are exact.
     */
    private static Term sumOfIntervals(Term value, Measurer measurer) {
        Term months = totalOfFields(value, Map.of("year", 12L, "month", 1L), measurer);
        Term days = totalOfFields(value, Map.of("day", 1L), measurer);
        Term micros = totalOfFields(
                value, Map.of("hour", MICROS_PER_HOUR, "minute", MICROS_PER_MINUTE, "microseconds", 1L), measurer);
        Term hours = Terms.call(Function.DIV, Type.NUMERIC, micros, number(MICROS_PER_HOUR));
        Term rest = Terms.call(Function.MODULO, Type.NUMERIC, micros, number(MICROS_PER_HOUR));
        Term sum = Stream.of(
                        times(new Interval(1, 0, 0), months),
                        times(new Interval(0, 1, 0), days),
                        times(new Interval(0, 0, MICROS_PER_HOUR), hours),
                        times(new Interval(0, 0, 1), rest))
                .reduce((first, second) -> Terms.call(Function.ADD, Type.INTERVAL, first, second))
                .orElseThrow();
        return ifAny(value, sum, measurer);
    }

    private static Term totalOfFields(Term interval, Map<String, Long> weights, Measurer measurer) {
        Term sum = number(0);
        for (var field : new TreeMap<>(weights).entrySet()) {
            Term part = Terms.call(Function.EXTRACT, Type.NUMERIC, Terms.literal(field.getKey(), Type.TEXT), interval);
            sum = Terms.call(
                    Function.ADD,
                    Type.NUMERIC,
                    sum,
                    Terms.call(Function.MULTIPLY, Type.NUMERIC, part, number(field.getValue())));
        }
        return measurer.measure(Kind.TOTAL, sum);
    }

    private static Term times(Interval unit, Term count) {
        return Terms.call(
                Function.MULTIPLY, Type.INTERVAL, Terms.literal(unit, Type.INTERVAL), Terms.cast(count, Type.DOUBLE));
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
