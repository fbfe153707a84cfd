package dev.shunt.coordinator.epoch;

import com.google.common.math.PairedStats;
import com.google.common.math.PairedStatsAccumulator;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Learns the part of an epoch's work that fewer rows would not lessen, such as reading a hot partition again. Holding writers back cannot
 * shorten it, and a replay pays it once. It is the intercept of a line through recent epochs, less two standard errors, so it is zero until
 * epochs of different sizes have shown otherwise. See journal/write-window.md.
 */
final class FixedWork {
    private static final int EPOCHS = 16;
    private static final int STANDARD_ERRORS = 2;

    /** A steady few costly rows beside many cheap ones look the same, and must still fill the window. */
    private static final double MOST_SECONDS = 0.4;

    private record Epoch(double rows, double seconds) {}

    private final Deque<Epoch> recent = new ArrayDeque<>();
    private double seconds;

    double seconds() {
        return seconds;
    }

    void learn(long rows, double workSeconds) {
        recent.addLast(new Epoch(rows, workSeconds));
        if (recent.size() > EPOCHS) {
            recent.removeFirst();
        }
        var epochs = new PairedStatsAccumulator();
        recent.forEach(epoch -> epochs.add(epoch.rows, epoch.seconds));
        seconds = Math.clamp(
                sureIntercept(epochs.snapshot()),
                0,
                Math.min(MOST_SECONDS, epochs.yStats().min()));
    }

    private static double sureIntercept(PairedStats epochs) {
        double rows = epochs.xStats().mean();
        double variance = epochs.xStats().populationVariance();
        if (epochs.count() < 3 || variance == 0) {
            return 0;
        }
        double slope = Math.max(0, epochs.populationCovariance() / variance);
        double scatter = Math.max(0, epochs.yStats().populationVariance() - slope * slope * variance);
        double error = Math.sqrt(scatter / (epochs.count() - 2) * (1 + rows * rows / variance));
        return epochs.yStats().mean() - slope * rows - STANDARD_ERRORS * error;
    }
}
