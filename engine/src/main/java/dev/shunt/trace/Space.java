package dev.shunt.trace;

import dev.shunt.dataflow.StoreId;
import java.util.Comparator;

/**
 * Names some of a shard's traces that belong together.
 *
 * @param store the store that its bytes are charged to
 * @param purpose empty for the store's own state; otherwise what a backfill or the like keeps there
 */
public record Space(StoreId store, String purpose) implements Comparable<Space> {
    private static final Comparator<Space> ORDER =
            Comparator.<Space>comparingInt(space -> space.store.number()).thenComparing(Space::purpose);

    /** A store's own state. */
    public static Space of(StoreId store) {
        return new Space(store, "");
    }

    @Override
    public int compareTo(Space other) {
        return ORDER.compare(this, other);
    }
}
