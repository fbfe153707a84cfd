package dev.shunt.estimate.sample;

import dev.shunt.value.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * How many of two stores' rows must differ, going by samples that were drawn apart and so share no row. If 30% of one's amounts are under
 * 100 and 90% of the other's, at least 60% of the rows differ. That is the Kolmogorov-Smirnov distance, for the column in which it is greatest.
 */
public final class SampleDistance {
    /** Samples of equal stores exceed this, over the root of their harmonic size, in about one column of a thousand. */
    private static final double CRITICAL_VALUE = 1.95;

    private SampleDistance() {}

    /**
     * 0 unless the samples show a difference.
     *
     * @param byValues whether each value counts once, as when one side has groups and the other the rows that they group
     */
    public static double between(Sample first, Sample second, int columns, boolean byValues) {
        if (first.rows().isEmpty() || second.rows().isEmpty()) {
            return first.rows().size() == second.rows().size() ? 0 : 1;
        }
        double noise = CRITICAL_VALUE * Math.sqrt(1.0 / draws(first) + 1.0 / draws(second));
        double greatest = 0;
        for (int column = 0; column < columns; column++) {
            var difference = new TreeMap<byte[], Double>(Arrays::compareUnsigned);
            shares(first, column, byValues).forEach((value, share) -> difference.merge(value, share, Double::sum));
            shares(second, column, byValues).forEach((value, share) -> difference.merge(value, -share, Double::sum));
            double sum = 0;
            for (double share : difference.values()) {
                sum += share;
                greatest = Math.max(greatest, Math.abs(sum));
            }
        }
        return greatest > Math.min(noise, 0.9) ? greatest : 0;
    }

    private static long draws(Sample sample) {
        return sample.rows().stream().mapToInt(Sample.Row::run).distinct().count();
    }

    private static TreeMap<byte[], Double> shares(Sample sample, int column, boolean byValues) {
        var weights = new TreeMap<byte[], Double>(Arrays::compareUnsigned);
        for (Sample.Row row : sample.rows()) {
            List<Object> value = Arrays.asList(row.values()).subList(column, column + 1);
            weights.merge(KeyCodec.encode(value), byValues ? 1 : row.weight(), byValues ? Math::max : Double::sum);
        }
        double total =
                weights.values().stream().mapToDouble(Double::doubleValue).sum();
        weights.replaceAll((_, weight) -> weight / total);
        return weights;
    }
}
