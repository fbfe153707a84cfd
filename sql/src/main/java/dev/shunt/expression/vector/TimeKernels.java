package dev.shunt.expression.vector;

import dev.shunt.expression.builtin.DateTimes;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Gregorian;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vector.Longs;

/** The calls that put times into periods, which is how most reports group. */
final class TimeKernels {
    /** A power of two. Days are remembered by their low bits, so nearly three years of them never collide. */
    private static final int REMEMBERED_DAYS = 1024;

    private TimeKernels() {}

    /** Null unless it is between a timestamp and a date. */
    static Vector cast(Longs value, Type.Kind kind, int size) {
        long[] values = value.values();
        var results = new long[size];
        if (value.form() == LongForm.TIMESTAMP && kind == Type.Kind.DATE) {
            for (int row = 0; row < size; row++) {
                results[row] = Math.floorDiv(values[row], Gregorian.MICROS_PER_DAY);
            }
            return new Longs(LongForm.DATE, results, value.nulls());
        }
        if (value.form() == LongForm.DATE && kind == Type.Kind.TIMESTAMP) {
            for (int row = 0; row < size; row++) {
                results[row] = values[row] * Gregorian.MICROS_PER_DAY;
            }
            return new Longs(LongForm.TIMESTAMP, results, value.nulls());
        }
        return null;
    }

    static Vector truncate(CalendarUnit unit, Longs value, int size) {
        if (value.form() != LongForm.TIMESTAMP) {
            return null;
        }
        long[] micros = value.values();
        var results = new long[size];
        if (unit.micros() > 0) {
            for (int row = 0; row < size; row++) {
                results[row] = micros[row] - Math.floorMod(micros[row], unit.micros());
            }
            return new Longs(LongForm.TIMESTAMP, results, value.nulls());
        }
        // For each day, a row that had it, counted from one.
        var earlierRows = new short[REMEMBERED_DAYS];
        var days = new int[size];
        for (int row = 0; row < size; row++) {
            days[row] = (int) Math.floorDiv(micros[row], Gregorian.MICROS_PER_DAY);
            int earlier = earlierRows[days[row] & (REMEMBERED_DAYS - 1)] - 1;
            results[row] = earlier >= 0 && days[earlier] == days[row]
                    ? results[earlier]
                    : DateTimes.firstDay(days[row], unit) * Gregorian.MICROS_PER_DAY;
            earlierRows[days[row] & (REMEMBERED_DAYS - 1)] = (short) (row + 1);
        }
        return new Longs(LongForm.TIMESTAMP, results, value.nulls());
    }
}
