package dev.shunt.workload;

/** Ranks below a count, by the continuous form of Zipf's law. A skew of 0 is uniform. */
final class PowerLaw {
    private final long count;
    private final double exponent;
    private final double span;

    PowerLaw(long count, double skew) {
        this.count = count;
        exponent = 1 - skew;
        span = Math.pow(count + 1.0, exponent) - 1;
    }

    /** Inverts the distribution. */
    long at(double uniform) {
        if (exponent == 1) {
            return Math.clamp((long) (1 + uniform * span) - 1, 0, count - 1);
        }
        double rank = exponent == 0 ? Math.pow(count + 1.0, uniform) : Math.pow(1 + uniform * span, 1 / exponent);
        return Math.clamp((long) rank - 1, 0, count - 1);
    }
}
