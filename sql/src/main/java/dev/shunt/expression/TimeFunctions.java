package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.builtin.DateFields;
import dev.shunt.expression.builtin.DatePattern;
import dev.shunt.expression.builtin.DateTemplate;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.expression.builtin.Instants;
import dev.shunt.expression.builtin.Intervals;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.util.List;
import java.util.Optional;

/**
 * The descriptors of functions of dates, times and intervals.
 *
 * <p>Wherever that gives the same, a function of an instant is rewritten to that of its local time. So the planner has
 * only to know that months are made of days, and can tell that an instant in UTC is a timestamp under another name. An
 * overload that keeps the instant takes the name of the zone as its last argument.
 */
final class TimeFunctions {
    private static final Typing IN_UTC = new Typing(Zone.UTC);

    private TimeFunctions() {}

    static FunctionDescriptor withSums(FunctionDescriptor add) {
        return add.takes("date, int -> date")
                .by(o -> o.binary((Date date, Long days) -> Gregorian.date(date.days() + days)))
                .takes("int, date -> date")
                .by(o -> o.binary((Long days, Date date) -> Gregorian.date(date.days() + days)))
                .takes("timestamp, interval -> timestamp")
                .by(o -> o.binary(DateTimes::add))
                .takes("interval, timestamp -> timestamp")
                .by(o -> o.binary((Interval span, Timestamp start) -> DateTimes.add(start, span)))
                .takes("interval, interval -> interval")
                .by(o -> o.binary(Intervals::add))
                .takes("time, interval -> time")
                .by(o -> o.binary((Time start, Interval span) -> DateTimes.later(start, span.micros())))
                .takes("interval, time -> time")
                .by(o -> o.binary((Interval span, Time start) -> DateTimes.later(start, span.micros())))
                .takes("date, interval -> timestamp; date, time -> timestamp")
                .as((typing, a) ->
                        typing.call(Function.ADD, local(typing, a.getFirst()), typing.cast(a.getLast(), Type.INTERVAL)))
                .takes("interval, date -> timestamp; time, date -> timestamp; interval, timestamptz -> timestamptz")
                .as((typing, a) -> typing.call(Function.ADD, a.reversed()))
                .takes("timestamptz, interval -> timestamptz")
                .as((typing, a) -> move(typing, Function.ADD, a.getFirst(), a.getLast()));
    }

    static FunctionDescriptor withDifferences(FunctionDescriptor subtract) {
        return subtract.takes("date, int -> date")
                .by(o -> o.binary((Date date, Long days) -> Gregorian.date(date.days() - days)))
                .takes("date, date -> int")
                .by(o -> o.binary((Date end, Date start) -> (long) end.days() - start.days()))
                .takes("timestamp, timestamp -> interval")
                .by(o -> o.binary(DateTimes::difference))
                .takes("timestamp, interval -> timestamp")
                .by(o -> o.binary((Timestamp end, Interval back) -> DateTimes.add(end, Intervals.negate(back))))
                .takes("interval, interval -> interval")
                .by(o -> o.binary(Intervals::subtract))
                .takes("time, time -> interval")
                .by(o -> o.binary((Time end, Time start) -> new Interval(0, 0, end.micros() - start.micros())))
                .takes("time, interval -> time")
                .by(o -> o.binary((Time end, Interval back) -> DateTimes.later(end, -back.micros())))
                .takes("date, interval -> timestamp")
                .as((typing, a) -> typing.call(Function.SUBTRACT, local(typing, a.getFirst()), a.getLast()))
                .takes("timestamptz, timestamptz -> interval")
                .as((typing, a) ->
                        typing.call(Function.SUBTRACT, local(IN_UTC, a.getFirst()), local(IN_UTC, a.getLast())))
                .takes("timestamptz, interval -> timestamptz")
                .as((typing, a) -> move(typing, Function.SUBTRACT, a.getFirst(), a.getLast()));
    }

    static FunctionDescriptor truncate() {
        return function()
                .takes("text, timestamp -> timestamp")
                .by(o -> o.<Timestamp>prepared(0, name -> {
                    CalendarUnit unit = DateFields.unit(name);
                    return value -> DateTimes.truncate(value, unit);
                }))
                .takes("text, interval -> interval")
                .by(o -> o.binary((String name, Interval span) -> Intervals.truncate(span, DateFields.unit(name))))
                .takes("text, timestamptz, text -> timestamptz")
                .by(o -> o.inZone(
                        (a, zone) -> Instants.truncate((ZonedTimestamp) a[1], DateFields.unit((String) a[0]), zone)))
                .takes("text, timestamptz -> timestamptz")
                .as((typing, a) -> {
                    boolean wholeDays = constantText(a.getFirst())
                            .flatMap(CalendarUnit::named)
                            .filter(unit -> unit.micros() == 0)
                            .isPresent();
                    return wholeDays || typing.zone().isFixed()
                            ? instant(
                                    typing, typing.call(Function.DATE_TRUNC, a.getFirst(), local(typing, a.getLast())))
                            : typing.call(Function.DATE_TRUNC, typing.withZone(a));
                })
                .neverFailsFor(1);
    }

    static FunctionDescriptor extract() {
        return function()
                .takes("text, T -> numeric", Kind.DATE, Kind.TIMESTAMP, Kind.TIME, Kind.INTERVAL)
                .by(o -> o.prepared(0, name -> DateFields.extractor(name, o.kind(1))::apply))
                .takes("text, timestamptz, text -> numeric")
                .by(o -> o.inZone((a, zone) -> Instants.extract((String) a[0], (ZonedTimestamp) a[1], zone)))
                .takes("text, timestamptz -> numeric")
                .as((typing, a) -> fieldOfInstant(Function.EXTRACT, typing, a))
                .neverFailsFor(1);
    }

    static FunctionDescriptor datePart() {
        return function()
                .takes("text, T -> float8", Kind.TIMESTAMP, Kind.TIME, Kind.INTERVAL)
                .by(o -> o.prepared(0, name -> DateFields.approximator(name, o.kind(1))::apply))
                .takes("text, date -> float8")
                .as((typing, a) -> typing.call(Function.DATE_PART, a.getFirst(), local(typing, a.getLast())))
                .takes("text, timestamptz, text -> float8")
                .by(o -> o.inZone((a, zone) -> Instants.datePart((String) a[0], (ZonedTimestamp) a[1], zone)))
                .takes("text, timestamptz -> float8")
                .as((typing, a) -> fieldOfInstant(Function.DATE_PART, typing, a))
                .neverFailsFor(1);
    }

    private static Expression fieldOfInstant(Function function, Typing typing, List<Expression> a) {
        return constantText(a.getFirst())
                .map(Texts::lower)
                .filter(field -> !field.startsWith("timezone"))
                .map(field -> typing.call(
                        function, a.getFirst(), local(field.equals("epoch") ? IN_UTC : typing, a.getLast())))
                .orElseGet(() -> typing.call(function, typing.withZone(a)));
    }

    static FunctionDescriptor age() {
        return function()
                .takes("timestamp, timestamp -> interval")
                .by(o -> o.binary(DateTimes::age))
                .takes("timestamptz, timestamptz -> interval")
                .as((typing, a) -> typing.call(Function.AGE, local(typing, a.getFirst()), local(typing, a.getLast())))
                .neverFails();
    }

    static FunctionDescriptor toChar() {
        return function()
                .takes("timestamp, text -> text")
                .by(o -> o.<Timestamp>prepared(1, pattern -> new DatePattern(pattern)::format))
                .takes("timestamptz, text -> text")
                .as((typing, a) -> typing.call(Function.TO_CHAR, local(typing, a.getFirst()), a.getLast()))
                .neverFailsFor(0);
    }

    static FunctionDescriptor atTimeZone() {
        return function()
                .takes("text, timestamp -> timestamptz")
                .as((_, a) -> inNamedZone(a.getFirst(), a.getLast(), Type.TIMESTAMPTZ))
                .takes("text, timestamptz -> timestamp")
                .as((_, a) -> inNamedZone(a.getFirst(), a.getLast(), Type.TIMESTAMP));
    }

    static FunctionDescriptor bin() {
        return function()
                .takes("interval, timestamp, timestamp -> timestamp")
                .by(o -> o.ternary(DateTimes::bin))
                .takes("interval, timestamptz, timestamptz -> timestamptz")
                .as((_, a) -> instant(
                        IN_UTC,
                        IN_UTC.call(Function.DATE_BIN, a.get(0), local(IN_UTC, a.get(1)), local(IN_UTC, a.get(2)))));
    }

    static FunctionDescriptor makeTimestamp() {
        return function()
                .takes("int, int, int, int, int, float8 -> timestamp")
                .as((typing, a) -> typing.call(
                        Function.ADD,
                        typing.call(Function.MAKE_DATE, a.subList(0, 3)),
                        typing.call(Function.MAKE_TIME, a.subList(3, 6))));
    }

    static FunctionDescriptor makeInstant() {
        return function()
                .takes("int, int, int, int, int, float8 -> timestamptz")
                .as((typing, a) -> instant(typing, typing.call(Function.MAKE_TIMESTAMP, a)));
    }

    /** Years, months, weeks, days, hours, minutes and seconds. The parser fills in those that are left out. */
    static FunctionDescriptor makeInterval() {
        return function()
                .takes("int, int, int, int, int, int, float8 -> interval")
                .by(o -> o.many(a -> Intervals.of(
                        12 * (Long) a[0] + (Long) a[1],
                        7 * (Long) a[2] + (Long) a[3],
                        60 * (Long) a[4] + (Long) a[5],
                        (Double) a[6])));
    }

    static FunctionDescriptor toDate() {
        return function()
                .takes("text, text -> date")
                .by(o -> o.<String>prepared(1, pattern -> new DateTemplate(pattern)::date))
                .hasPatternFor(0);
    }

    static FunctionDescriptor toTimestamp() {
        return function()
                .takes("float8 -> timestamptz")
                .by(o -> o.unary(Instants::ofEpoch))
                .takes("text, text, text -> timestamptz")
                .by(o -> {
                    Zone zone = Zone.named((String) o.fixed(2).orElse(Zone.UTC.name()));
                    return o.<String>prepared(1, pattern -> {
                        var template = new DateTemplate(pattern);
                        return text -> template.instant(text, zone);
                    });
                })
                .takes("text, text -> timestamptz")
                .as((typing, a) -> typing.call(Function.TO_TIMESTAMP, typing.withZone(a)))
                .hasPatternFor(0);
    }

    /** Hours are the same everywhere, but where clocks change a day may have 23. */
    private static Expression move(Typing typing, Function direction, Expression start, Expression span) {
        boolean onlyTime =
                span instanceof Constant(Interval length, Type _) && length.months() == 0 && length.days() == 0;
        if (onlyTime || typing.zone().isFixed()) {
            Typing plain = typing.zone().isFixed() ? typing : IN_UTC;
            return instant(plain, plain.call(direction, local(plain, start), span));
        }
        return typing.call(
                Function.ADD_IN_ZONE,
                typing.withZone(List.of(start, direction == Function.ADD ? span : typing.operator("-", span))));
    }

    private static Expression inNamedZone(Expression name, Expression value, Type type) {
        return constantText(name)
                .map(known -> new Typing(Zone.named(known)).cast(value, type))
                .orElseGet(() -> new Call(Function.CAST_IN_ZONE, List.of(value, name), type));
    }

    private static Expression local(Typing typing, Expression moment) {
        return typing.cast(moment, Type.TIMESTAMP);
    }

    private static Expression instant(Typing typing, Expression local) {
        return typing.cast(local, Type.TIMESTAMPTZ);
    }

    private static Optional<String> constantText(Expression expression) {
        return expression instanceof Constant(String text, Type _) ? Optional.of(text) : Optional.empty();
    }
}
