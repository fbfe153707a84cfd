package dev.shunt.dataflow;

import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;

/**
 * What an index or a ranking must know that has gained columns without being written again. The new columns follow the old ones.
 *
 * @param firstWidth how many columns it was first built with. That number is a part of each stored position, and so stays
 * @param origin present until the swap
 */
public record Widening(int firstWidth, Optional<Origin> origin) {
    public static final int FEATURE_LEVEL = 6;

    /**
     * A store of the same shape and rows, without the last columns. The backfill takes its runs, and adds only those columns. Its
     * inputs still give whole rows, so a shard that cannot rely on the origin builds from those alone.
     *
     * @param decidingWidth rows that agree in so many leading columns agree in the new ones. It covers all by which the store is sorted
     */
    public record Origin(StoreId store, int width, int decidingWidth) {
        /** Of the wider store's columns, those that the backfill computes: the deciding ones and the new. */
        public <T> List<T> withoutOwn(List<T> columns) {
            return Lists.concatenate(columns.subList(0, decidingWidth), columns.subList(width, columns.size()));
        }
    }

    public Widening withoutOrigin() {
        return new Widening(firstWidth, Optional.empty());
    }
}
