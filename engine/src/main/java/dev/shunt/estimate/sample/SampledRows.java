package dev.shunt.estimate.sample;

import dev.shunt.value.RowCodec;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * Rows that are neighbours in one shard's part of a store, each encoded by {@link RowCodec}.
 *
 * @param weight how many of the store's rows each stands for
 * @param storedRows how many rows of its runs they stand for together. Some of those cancel, or lie beyond a ranking's limit
 * @param storedRowBytes what such a row takes, in the shard's largest run
 * @param partitionRows for a few rows of a stack, about how many the partition of the first has
 */
public record SampledRows(
        List<byte[]> encoded,
        double weight,
        double storedRows,
        double storedRowBytes,
        @Since(6) Optional<Long> partitionRows) {
    public SampledRows(List<byte[]> encoded, double weight, double storedRows, double storedRowBytes) {
        this(encoded, weight, storedRows, storedRowBytes, Optional.empty());
    }

    public SampledRows scaled(double factor) {
        return new SampledRows(encoded, weight * factor, storedRows * factor, storedRowBytes, partitionRows);
    }

    List<Object[]> decoded() {
        return encoded.stream().map(RowCodec::decode).toList();
    }

    /** How many they stand for. */
    public double rows() {
        return weight * encoded.size();
    }

    /** What those would take if they were not packed. */
    public double bytes() {
        return weight * encoded.stream().mapToLong(row -> row.length).sum();
    }
}
