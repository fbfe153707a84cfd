package dev.shunt.coordinator.epoch;

/**
 * The part of an epoch's time that fewer rows would not save, such as its barriers. If 10,000 rows took 0.5 s, and 70,000 then
 * take 0.8, it is 0.45.
 */
final class FixedCost {
    /** Epochs that are more alike in size show only noise. */
    private static final double TELLING_RATIO = 1.5;

    /** However it seems, this part of an epoch is put down to its rows. That bounds the harm of a wrong guess. */
    private static final double LEAST_PART_OF_ROWS = 0.4;

    /** Full epochs are all alike, so a guess that is too high would stay for ever unless it faded. */
    private static final double FADING = 0.97;

    private double seconds;
    private long earlierRows;
    private double earlierSeconds;

    /** @param full whether it had about as many rows as an epoch may */
    void observe(long rows, double took, boolean full) {
        boolean differs = Math.max(rows, earlierRows) >= TELLING_RATIO * Math.min(rows, earlierRows);
        if (differs && earlierRows > 0) {
            double shown = (earlierSeconds * rows - took * earlierRows) / (rows - earlierRows);
            seconds = (seconds + Math.clamp(shown, 0, Math.min(took, earlierSeconds))) / 2;
        } else if (full) {
            seconds *= FADING;
        }
        if (differs || !full) {
            earlierRows = rows;
            earlierSeconds = took;
        }
        seconds = Math.min(seconds, took);
    }

    double secondsOfRowsIn(double took) {
        return Math.max(took - seconds, LEAST_PART_OF_ROWS * took);
    }
}
