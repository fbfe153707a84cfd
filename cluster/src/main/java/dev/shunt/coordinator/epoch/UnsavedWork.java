package dev.shunt.coordinator.epoch;

/**
 * The work of some epochs, as a replay would meet it.
 *
 * @param secondsApart if they are run one by one
 * @param secondsTogether if they are run as one
 */
record UnsavedWork(long rows, double secondsApart, double secondsTogether) {
    /** An epoch of eight times the writes takes about four times as long. */
    static final double CONSOLIDATION = 1.5;

    private static final double USUAL_EPOCH_SECONDS = 0.25;

    static final UnsavedWork NONE = of(0, 0);

    static UnsavedWork of(long rows, double seconds) {
        return new UnsavedWork(rows, seconds, seconds);
    }

    /** For rows of which it is not known how they were divided. */
    static UnsavedWork inUsualEpochs(long rows, double seconds) {
        double epochs = Math.max(1, seconds / USUAL_EPOCH_SECONDS);
        return new UnsavedWork(rows, seconds, seconds / epochs * Math.pow(epochs, 1 / CONSOLIDATION));
    }

    UnsavedWork plus(UnsavedWork other) {
        double sum = Math.pow(secondsTogether, CONSOLIDATION) + Math.pow(other.secondsTogether, CONSOLIDATION);
        return new UnsavedWork(rows + other.rows, secondsApart + other.secondsApart, Math.pow(sum, 1 / CONSOLIDATION));
    }

    double secondsToReplay(long mostEpochRows) {
        return rows <= mostEpochRows ? secondsTogether : secondsApart;
    }
}
