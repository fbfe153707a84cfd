package dev.shunt.estimate;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * How many rows change, kept apart by what set the change off: the store that a fill scans, or the writes to a live one.
 *
 * <p>Where two paths from one cause meet again, as when an order's totals are joined back to its parcels, they change the
 * same rows. Adding them up would double the count at every such join.
 */
record ChangedRows(Map<Integer, Double> rowsByCause) {
    static final ChangedRows NONE = new ChangedRows(Map.of());

    /** The cause that is the passing of time. */
    static final int CLOCK = -1;

    private static final int ANY_WRITE = -2;

    static ChangedRows of(int cause, double rows) {
        return rows > 0 ? new ChangedRows(Map.of(cause, rows)) : NONE;
    }

    double rows() {
        return rowsByCause.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    /** As if every write set off the changes of all live stores together, so that they reach the same rows wherever they meet. */
    ChangedRows withOneCauseOfWrites() {
        return of(CLOCK, rowsOfTheClock()).plus(of(ANY_WRITE, rows() - rowsOfTheClock()));
    }

    double rowsOfTheClock() {
        return rowsByCause.getOrDefault(CLOCK, 0.0);
    }

    ChangedRows withTheClockTimes(double factor) {
        var scaled = new TreeMap<>(rowsByCause);
        scaled.computeIfPresent(CLOCK, (_, rows) -> rows * factor);
        return new ChangedRows(scaled);
    }

    /** With changes to other rows, as of another branch of a union. */
    ChangedRows plus(ChangedRows other) {
        return merged(other, Double::sum);
    }

    /** With changes that reach the same rows by another path. */
    ChangedRows alongWith(ChangedRows other) {
        return merged(other, Math::max);
    }

    ChangedRows times(double factor) {
        var scaled = new TreeMap<>(rowsByCause);
        scaled.replaceAll((_, rows) -> rows * factor);
        return new ChangedRows(scaled);
    }

    ChangedRows atMost(double most) {
        return rows() > most ? times(most / rows()) : this;
    }

    /** None stay none, as nothing sets them off. */
    ChangedRows atLeast(double least) {
        return rows() > 0 && rows() < least ? times(least / rows()) : this;
    }

    private ChangedRows merged(ChangedRows other, BinaryOperator<Double> combine) {
        var both = new TreeMap<>(rowsByCause);
        other.rowsByCause.forEach((cause, rows) -> both.merge(cause, rows, combine));
        return new ChangedRows(both);
    }
}
