package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;

/** Ends an epoch on account of some stores. Without a cause, they had too much to do. */
public final class StoreFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<StoreId> stores;
    private final String indivisible;
    private final boolean inBackfill;

    /** Fewer rows at a time might pass. */
    public StoreFailure(List<StoreId> stores) {
        this(stores, "too much work for " + stores, null, null, false);
    }

    public StoreFailure(List<StoreId> stores, Throwable cause) {
        this(stores, "could not compute " + stores, cause, null, false);
    }

    private StoreFailure(
            List<StoreId> stores, String message, Throwable cause, String indivisible, boolean inBackfill) {
        super(message, cause, false, false);
        this.stores = stores;
        this.indivisible = indivisible;
        this.inBackfill = inBackfill;
    }

    /** For work that passes the limit however it is divided. {@code why} completes the word "because". */
    public static StoreFailure indivisible(List<StoreId> stores, String why) {
        return new StoreFailure(stores, why, null, why, false);
    }

    /** The same, for one that an epoch only reports: it came from a backfill's work in the background. */
    public StoreFailure inBackfill() {
        return new StoreFailure(stores, getMessage(), getCause(), indivisible, true);
    }

    public boolean isInBackfill() {
        return inBackfill;
    }

    public List<StoreId> stores() {
        return stores;
    }

    /** Present if fewer rows at a time would fail too. */
    public Optional<String> whyIndivisible() {
        return Optional.ofNullable(indivisible);
    }
}
