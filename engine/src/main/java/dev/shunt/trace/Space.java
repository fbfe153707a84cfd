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

    /** The purpose is what is stored, and only this class reads the role from it. */
    public enum Role {
        /** A store's own. */
        STATE,
        /** The live changes that wait for a backfill. Its runs are merged. */
        BUFFER,
        /** A backfill's snapshots and results. Its runs keep their number and their order: they are read once, so merging would gain nothing. */
        FROZEN
    }

    public static Space buffer(StoreId store, String backfill) {
        return new Space(store, "buffer of backfill " + backfill);
    }

    public static Space frozen(StoreId store, String partOfBackfill) {
        return new Space(store, "backfill " + partOfBackfill);
    }

    /** A store's own state. */
    public static Space of(StoreId store) {
        return new Space(store, "");
    }

    public Role role() {
        return purpose.isEmpty() ? Role.STATE : purpose.startsWith("buffer") ? Role.BUFFER : Role.FROZEN;
    }

    @Override
    public int compareTo(Space other) {
        return ORDER.compare(this, other);
    }
}
