package dev.shunt.value;

/** An INTERVAL. Its three parts stay apart because months and days differ in length. */
public record Interval(int months, int days, long micros) {
    /** What a month counts for when intervals are compared or divided. */
    public static final int DAYS_PER_MONTH = 30;

    /** The length in days, rounded down. With {@link #microsOfDay} it decides order and equality. */
    public long wholeDays() {
        return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, Gregorian.MICROS_PER_DAY);
    }

    public long microsOfDay() {
        return Math.floorMod(micros, Gregorian.MICROS_PER_DAY);
    }

    /** Uses days and a time of the same sign, as a difference of timestamps does, and months only for the excess. */
    static Interval ofLength(long wholeDays, long microsOfDay) {
        long days = wholeDays < 0 && microsOfDay > 0 ? wholeDays + 1 : wholeDays;
        int months = days == (int) days ? 0 : Math.clamp(days / DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
        long afterMonths = (long) months * DAYS_PER_MONTH;
        int fitting = Math.clamp(days - afterMonths, Integer.MIN_VALUE, Integer.MAX_VALUE);
        return new Interval(
                months, fitting, (wholeDays - afterMonths - fitting) * Gregorian.MICROS_PER_DAY + microsOfDay);
    }
}
