package dev.shunt.estimate.sample;

import java.util.List;

/**
 * Rows that are neighbours in one shard's part of a store, each encoded by {@link RowCodec}.
 *
 * @param weight how many of the store's rows each stands for
 * @param storedRows how many rows of its runs they stand for together. Some of those cancel, or lie beyond a ranking's limit
 * @param storedRowBytes what such a row takes, in the shard's largest run
 */
public record SampledRows(List<byte[]> encoded, double weight, double storedRows, double storedRowBytes) {
    public SampledRows scaled(double factor) {
        return new SampledRows(encoded, weight * factor, storedRows * factor, storedRowBytes);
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
