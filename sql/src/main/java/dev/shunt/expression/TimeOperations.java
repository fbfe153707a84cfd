package dev.shunt.expression;

import dev.shunt.expression.builtin.DateFields;
import dev.shunt.expression.builtin.DatePattern;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;

/** Calls that work on dates, timestamps and intervals. */
final class TimeOperations {
    private TimeOperations() {}

    static Evaluator compile(Operands operands) {
        return switch (operands.call().function()) {
            case ADD -> add(operands);
            case SUBTRACT -> subtract(operands);
            case MULTIPLY ->
                operands.kind(0) == Kind.INTERVAL
                        ? operands.binary(Intervals::multiply)
                        : operands.binary((Double factor, Interval interval) -> Intervals.multiply(interval, factor));
            case DIVIDE -> operands.binary(Intervals::divide);
            case NEGATE -> operands.unary(Intervals::negate);
            case DATE_TRUNC ->
                operands.prepared(0, name -> {
                    CalendarUnit unit = DateFields.unit(name);
                    return value -> value instanceof Timestamp timestamp
                            ? DateTimes.truncate(timestamp, unit)
                            : Intervals.truncate((Interval) value, unit);
                });
            case EXTRACT -> operands.prepared(0, name -> DateFields.extractor(name, operands.kind(1))::apply);
            case DATE_PART ->
                operands.prepared(
                        0,
                        name -> DateFields.extractor(name, operands.kind(1)).andThen(BigDecimal::doubleValue)::apply);
            case MAKE_DATE -> operands.ternary(DateTimes::makeDate);
            case AGE -> operands.binary(DateTimes::age);
            case TO_CHAR -> operands.<Timestamp>prepared(1, pattern -> new DatePattern(pattern)::format);
            default -> throw new IllegalArgumentException("Not for times: " + operands.call());
        };
    }

    private static Evaluator add(Operands operands) {
        return switch (operands.kind(0)) {
            case DATE -> operands.binary((Date date, Long days) -> Gregorian.date(date.days() + days));
            case TIMESTAMP -> operands.binary(DateTimes::add);
            case INTERVAL ->
                operands.kind(1) == Kind.INTERVAL
                        ? operands.binary(Intervals::add)
                        : operands.binary((Interval interval, Timestamp start) -> DateTimes.add(start, interval));
            default -> operands.binary((Long days, Date date) -> Gregorian.date(date.days() + days));
        };
    }

    private static Evaluator subtract(Operands operands) {
        return switch (operands.kind(1)) {
            case DATE -> operands.binary((Date end, Date start) -> (long) end.days() - start.days());
            case TIMESTAMP -> operands.binary(DateTimes::difference);
            case INTERVAL ->
                operands.kind(0) == Kind.INTERVAL
                        ? operands.binary(Intervals::subtract)
                        : operands.binary((Timestamp end, Interval back) -> DateTimes.add(end, Intervals.negate(back)));
            default -> operands.binary((Date date, Long days) -> Gregorian.date(date.days() - days));
        };
    }
}
