package dev.shunt.algebra;

import dev.shunt.expression.Clock;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Typing;
import dev.shunt.value.Date;
import dev.shunt.value.Interval;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import dev.shunt.value.ZonedTimestamp;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * How long a table keeps its rows, and where they are added up when they go.
 *
 * <p>A time in the column is compared by its <em>position</em>: its microseconds, or those of a date's start. That is the same for a
 * date and for the timestamp that it is converted to.
 *
 * @param column of type DATE, TIMESTAMP or TIMESTAMPTZ. A row that has NULL there never expires
 * @param zone the graph's
 */
public record Expiry(int column, Interval period, String zone, List<Rollup> rollups) {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int SHORTEST_MONTH_DAYS = 28;
    private static final int LONGEST_MONTH_DAYS = 31;

    /** The expiring rows that pass the filter are added to a table of totals, which has a term for each of its columns. */
    public record Rollup(String table, Expression filter, List<Term> terms) {}

    /** What a row gives to one column: the value, which has that column's type, if it passes the filter. Both see the expiring row. */
    public record Term(Fold fold, Expression value, Expression filter) {}

    public enum Fold {
        KEY,
        COUNT,
        SUM,
        MIN,
        MAX
    }

    /** The index by which expiring rows are found. Empty if the table's key begins with the time, and so serves itself. */
    public static Optional<String> indexOf(TableDefinition table) {
        return table.expiry()
                .filter(expiry -> expiry.column != table.primaryKey().getFirst())
                .map(_ -> table.name() + "_retention_idx");
    }

    /** The columns by which the rows lie there. */
    public List<Integer> orderIn(TableDefinition table) {
        return Stream.concat(Stream.of(column), table.primaryKey().stream())
                .distinct()
                .takeWhile(each -> table.columns().get(each).type().kind().hasOrderedKeys())
                .toList();
    }

    /** The time, and all that the totals are made from. */
    public BitSet usedColumns() {
        var used = new BitSet();
        used.set(column);
        for (Rollup rollup : rollups) {
            used.or(Expressions.columns(rollup.filter));
            for (Term term : rollup.terms) {
                used.or(Expressions.columns(term.value));
                used.or(Expressions.columns(term.filter));
            }
        }
        return used;
    }

    /** Rows before this position are due at that time. A date is due once all of its day is. */
    public long cutoffAt(Instant time, Type type) {
        Zone clocks = Zone.named(zone);
        Expression start =
                new Typing(clocks).operator("-", Clock.constant(time), new Expression.Constant(period, Type.INTERVAL));
        var instant = (ZonedTimestamp) Evaluator.strict(start).evaluate(new Object[0]);
        return switch (type.kind()) {
            case DATE -> Math.floorDiv(clocks.firstLocalFrom(instant).micros(), MICROS_PER_DAY) * MICROS_PER_DAY;
            case TIMESTAMP -> clocks.firstLocalFrom(instant).micros();
            default -> instant.micros();
        };
    }

    /** Whether on some day it keeps rows for less time than the other, as 1 month does in March beside 30 days, or 1 day in spring beside 24 hours. */
    public boolean mayBeShorterThan(Expiry other) {
        long months = (long) period.months() - other.period.months();
        long days =
                months * (months < 0 ? LONGEST_MONTH_DAYS : SHORTEST_MONTH_DAYS) + period.days() - other.period.days();
        long micros = period.micros() - other.period.micros();
        boolean tradesDaysForHours = micros != 0 && (months != 0 || days != 0);
        long shift = tradesDaysForHours
                ? TimeUnit.MICROSECONDS.convert(Zone.named(zone).seasonalShift())
                : 0;
        return days * MICROS_PER_DAY + micros < shift;
    }

    public String periodInWords() {
        return ValueText.format(period);
    }

    /** NULL comes after all times. */
    public static long positionOf(Object time) {
        return switch (time) {
            case null -> Long.MAX_VALUE;
            case Date date ->
                Math.clamp(date.days(), Long.MIN_VALUE / MICROS_PER_DAY, Long.MAX_VALUE / MICROS_PER_DAY)
                        * MICROS_PER_DAY;
            case Timestamp local -> local.micros();
            case ZonedTimestamp instant -> instant.micros();
            default -> throw new IllegalArgumentException("Not a time: " + time);
        };
    }

    /** The earliest value of the type that is not before the position. */
    public static Object valueAt(long position, Type type) {
        return switch (type.kind()) {
            case DATE -> new Date((int) Math.ceilDiv(position, MICROS_PER_DAY));
            case TIMESTAMP -> new Timestamp(position);
            default -> new ZonedTimestamp(position);
        };
    }

    /** Says that a row is too old to be written. */
    public static String lateRowIn(TableDefinition table, long position, long frontier) {
        TableDefinition.ColumnDefinition time =
                table.columns().get(table.expiry().orElseThrow().column);
        return "a row with %s = %s is behind the retention of \"%s\", whose rows before %s have expired"
                .formatted(
                        time.name(),
                        ValueText.format(valueAt(position, time.type())),
                        table.name(),
                        ValueText.format(valueAt(frontier, time.type())));
    }
}
