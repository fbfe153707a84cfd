package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.DateFields;
import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.LongForm;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** Dates and times, for batches. An interval fits no long, so these cover the calls that take one and give something else. */
final class TimeKernels {
    /** A power of two. Days are remembered by their low bits, so nearly three years of them never collide. */
    private static final int REMEMBERED_DAYS = 1024;

    /** In place of an offset. */
    private static final int CLOCKS_CHANGE = Integer.MIN_VALUE;

    private static final long DAY = Gregorian.MICROS_PER_DAY;
    private static final LongForm SECONDS = LongForm.numeric(6);

    private TimeKernels() {}

    /** A plain CAST is in UTC. */
    static Kernel cast(KernelOperands o) {
        LongForm from = formOf(o.kind(0));
        LongForm to = formOf(o.call().type().kind());
        if (from == null || to == null || o.call().type().precision() != Type.UNCONSTRAINED) {
            return null;
        }
        return o.unary(0, (value, size) -> cast(value, to, size));
    }

    private static Longs cast(Longs value, LongForm to, int size) {
        long[] values = value.values();
        if ((value.form() == LongForm.DATE) == (to == LongForm.DATE)) {
            return inRange(to, values, value.nulls(), size);
        }
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            results[row] = to == LongForm.DATE ? Math.floorDiv(values[row], DAY) : values[row] * DAY;
        }
        return new Longs(to, results, value.nulls());
    }

    /** Between instants and the dates or times of one zone. Its rules are asked once for each day, but near a change of its clocks. */
    static Kernel castInZone(KernelOperands o) {
        LongForm from = formOf(o.kind(0));
        LongForm to = formOf(o.call().type().kind());
        Zone zone = o.constant(1) instanceof String name ? Zone.find(name).orElse(null) : null;
        if (from == null
                || to == null
                || (from == LongForm.INSTANT) == (to == LongForm.INSTANT)
                || zone == null
                || o.call().type().precision() != Type.UNCONSTRAINED) {
            return null;
        }
        return o.unary(0, (value, size) -> {
            Longs micros = cast(value, LongForm.TIMESTAMP, size);
            Longs moved = micros == null ? null : moved(micros, zone, from == LongForm.INSTANT, size);
            return moved == null ? null : cast(moved, to, size);
        });
    }

    private static Longs moved(Longs micros, Zone zone, boolean toLocal, int size) {
        long[] values = micros.values();
        long[] results = ofDays(micros, size, day -> zone.offsetAllDay(day).orElse(CLOCKS_CHANGE));
        for (int row = 0; row < size; row++) {
            if (results[row] != CLOCKS_CHANGE) {
                results[row] = values[row] + (toLocal ? 1 : -1) * results[row] * Gregorian.MICROS_PER_SECOND;
            } else if (toLocal) {
                results[row] = zone.toLocal(new ZonedTimestamp(values[row])).micros();
            } else {
                results[row] = zone.toInstant(new Timestamp(values[row])).micros();
            }
        }
        return inRange(LongForm.TIMESTAMP, results, micros.nulls(), size);
    }

    private static LongForm formOf(Type.Kind kind) {
        return switch (kind) {
            case DATE -> LongForm.DATE;
            case TIMESTAMP -> LongForm.TIMESTAMP;
            case TIMESTAMPTZ -> LongForm.INSTANT;
            default -> null;
        };
    }

    private static Longs inRange(LongForm form, long[] values, boolean[] nulls, int size) {
        long unit = form == LongForm.DATE ? 1 : DAY;
        return NumberKernels.areBetween(Gregorian.FIRST_DAY * unit, Gregorian.LAST_DAY * unit, values, size)
                ? new Longs(form, values, nulls)
                : null;
    }

    /** Dates and numbers of days; a timestamp and a {@linkplain #duration duration}. */
    static Kernel arithmetic(KernelOperands o) {
        Function function = o.call().function();
        LongForm form = formOf(o.call().type().kind());
        if (form == null && o.kind(0) != Type.Kind.DATE) {
            return null;
        }
        Kernel left = o.kind(0) == Type.Kind.INTERVAL ? duration(o.call().argument(0), o.compiler()) : o.get(0);
        Kernel right = o.kind(1) == Type.Kind.INTERVAL ? duration(o.call().argument(1), o.compiler()) : o.get(1);
        if (left == null || right == null) {
            return null;
        }
        return KernelOperands.binary(left, right, (one, other, size) -> {
            Longs result = calculate(function, one, other, size);
            return result == null || form == null ? result : inRange(form, result.values(), result.nulls(), size);
        });
    }

    private static Longs calculate(Function function, Vector one, Vector other, int size) {
        return one instanceof Longs left && other instanceof Longs right
                ? (Longs) NumberKernels.calculate(
                        function, Type.Kind.BIGINT, as(LongForm.INTEGER, left), as(LongForm.INTEGER, right), size)
                : null;
    }

    private static Longs as(LongForm form, Longs values) {
        return new Longs(form, values.values(), values.nulls());
    }

    /**
     * The microseconds of an interval that has no months: a constant, a whole number times one, or the time between two timestamps. Null
     * for any other.
     */
    private static Kernel duration(Expression interval, Kernel.Compiler compiler) {
        if (!(interval instanceof Call call)) {
            return microsOf(interval)
                    .map(micros -> compiler.compile(new Expression.Constant(micros, Type.BIGINT)))
                    .orElse(null);
        }
        var o = new KernelOperands(call, compiler);
        if (call.function() == Function.SUBTRACT && o.kind(0) == Type.Kind.TIMESTAMP) {
            return o.binary((end, start, size) -> calculate(Function.SUBTRACT, end, start, size));
        }
        if (call.function() != Function.MULTIPLY) {
            return null;
        }
        int unit = o.kind(0) == Type.Kind.INTERVAL ? 0 : 1;
        if (!(call.argument(1 - unit) instanceof Call factor
                        && factor.function() == Function.CAST
                        && factor.type().kind() == Type.Kind.DOUBLE)
                || !factor.argument(0).type().kind().integral()
                || microsOf(call.argument(unit)).isEmpty()) {
            return null;
        }
        // SQL multiplies in doubles.
        return KernelOperands.binary(
                compiler.compile(factor.argument(0)), duration(call.argument(unit), compiler), (count, each, size) -> {
                    Longs product = calculate(Function.MULTIPLY, count, each, size);
                    return product != null
                                    && NumberKernels.areWithin(
                                            DoubleKernels.GREATEST_EXACT_INTEGER, product.values(), size)
                            ? product
                            : null;
                });
    }

    private static Optional<Long> microsOf(Expression interval) {
        return interval instanceof Expression.Constant(Interval(int months, int days, long micros), Type _)
                        && months == 0
                        && Integer.signum(days) * Long.signum(micros) >= 0
                        && Math.abs((double) days * DAY + micros) < DoubleKernels.GREATEST_EXACT_INTEGER
                ? Optional.of(days * DAY + micros)
                : Optional.empty();
    }

    /** Two durations, as in {@code delivered - shipped > INTERVAL '2 days'}. Null for any other comparison. */
    static Kernel comparison(KernelOperands o, KernelOperands.Binary comparison) {
        Kernel left = o.kind(0) == Type.Kind.INTERVAL ? duration(o.call().argument(0), o.compiler()) : null;
        Kernel right = left == null ? null : duration(o.call().argument(1), o.compiler());
        return right == null ? null : KernelOperands.binary(left, right, comparison);
    }

    static Kernel bin(KernelOperands o) {
        long stride = microsOf(o.call().argument(0)).orElse(0L);
        if (stride <= 0) {
            return null;
        }
        return KernelOperands.binary(o.get(1), o.get(2), (value, origin, size) -> {
            Longs since = calculate(Function.SUBTRACT, value, origin, size);
            if (since == null) {
                return null;
            }
            long[] micros = ((Longs) value).values();
            var results = new long[size];
            for (int row = 0; row < size; row++) {
                results[row] = micros[row] - Math.floorMod(since.values()[row], stride);
            }
            return inRange(LongForm.TIMESTAMP, results, since.nulls(), size);
        });
    }

    static Kernel truncate(KernelOperands o) {
        CalendarUnit unit =
                o.constant(0) instanceof String name ? CalendarUnit.named(name).orElse(null) : null;
        if (unit == null || o.kind(1) != Type.Kind.TIMESTAMP) {
            return null;
        }
        if (unit.micros() == 0) {
            return byDay(o, LongForm.TIMESTAMP, day -> DateTimes.firstDay(day, unit) * DAY);
        }
        return o.unary(1, (value, size) -> {
            long[] micros = value.values();
            var results = new long[size];
            for (int row = 0; row < size; row++) {
                results[row] = micros[row] - Math.floorMod(micros[row], unit.micros());
            }
            return new Longs(LongForm.TIMESTAMP, results, value.nulls());
        });
    }

    static Kernel extract(KernelOperands o) {
        if (!(o.constant(0) instanceof String name) || o.count() != 2) {
            return null;
        }
        boolean ofTimestamp = o.kind(1) == Type.Kind.TIMESTAMP;
        if (name.equals("epoch")) {
            Kernel micros = ofTimestamp
                    ? o.get(1)
                    : o.kind(1) == Type.Kind.INTERVAL ? duration(o.call().argument(1), o.compiler()) : null;
            return micros == null
                    ? null
                    : batch -> micros.apply(batch) instanceof Longs value ? as(SECONDS, value) : null;
        }
        CalendarUnit unit = CalendarUnit.named(name).orElse(null);
        if ((ofTimestamp || o.kind(1) == Type.Kind.DATE)
                && (DateFields.followsFromTheDay(name) || (unit != null && unit.micros() == 0))) {
            var field = DateFields.extractor(name, Type.Kind.DATE);
            return byDay(
                    o,
                    LongForm.numeric(0),
                    day -> field.apply(LongForm.DATE.toValue(day)).longValue());
        }
        if (!ofTimestamp || (unit != CalendarUnit.HOUR && unit != CalendarUnit.MINUTE)) {
            return null;
        }
        long cycle = unit == CalendarUnit.HOUR ? DAY : Gregorian.MICROS_PER_HOUR;
        return o.unary(1, (value, size) -> {
            var results = new long[size];
            for (int row = 0; row < size; row++) {
                results[row] = Math.floorMod(value.values()[row], cycle) / unit.micros();
            }
            return new Longs(LongForm.numeric(0), results, value.nulls());
        });
    }

    /** The fields that are whole numbers, which a double holds exactly. */
    static Kernel datePart(KernelOperands o) {
        return o.count() == 2
                        && o.kind(1) == Type.Kind.TIMESTAMP
                        && o.constant(0) instanceof String name
                        && !name.equals("epoch")
                        && extract(o) != null
                ? o.compiler()
                        .compile(new Call(
                                Function.CAST,
                                List.of(new Call(Function.EXTRACT, o.call().arguments(), Type.NUMERIC)),
                                o.call().type()))
                : null;
    }

    /** What is NULL just where an interval is, as in {@code at - previous_at IS NULL}. Null if it is no {@linkplain #duration duration}. */
    static Kernel presence(KernelOperands o) {
        return o.kind(0) == Type.Kind.INTERVAL ? duration(o.call().argument(0), o.compiler()) : null;
    }

    /** A function of the second argument's day. */
    private static Kernel byDay(KernelOperands o, LongForm form, IntToLongFunction ofDay) {
        return o.unary(1, (value, size) -> new Longs(form, ofDays(value, size, ofDay), value.nulls()));
    }

    /** It is computed about once for each day in a batch. */
    private static long[] ofDays(Longs value, int size, IntToLongFunction ofDay) {
        long[] values = value.values();
        boolean areDays = value.form() == LongForm.DATE;
        // For each day, a row that had it, counted from one.
        var earlierRows = new short[Math.min(REMEMBERED_DAYS, Integer.highestOneBit(4 * size + 1))];
        var days = new int[size];
        var results = new long[size];
        for (int row = 0; row < size; row++) {
            days[row] = (int) (areDays ? values[row] : Math.floorDiv(values[row], DAY));
            int slot = days[row] & (earlierRows.length - 1);
            int earlier = earlierRows[slot] - 1;
            results[row] = earlier >= 0 && days[earlier] == days[row] ? results[earlier] : ofDay.applyAsLong(days[row]);
            earlierRows[slot] = (short) (row + 1);
        }
        return results;
    }
}
