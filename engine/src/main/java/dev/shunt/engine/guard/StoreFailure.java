package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.util.List;

/** Ends an epoch on account of some stores. Without a cause, they had too much to do. */
public final class StoreFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<StoreId> stores;

    public StoreFailure(List<StoreId> stores) {
        super("too much work for " + stores, null, false, false);
        this.stores = stores;
    }

    StoreFailure(List<StoreId> stores, Throwable cause) {
        super("could not compute " + stores, cause, false, false);
        this.stores = stores;
    }

    public List<StoreId> stores() {
        return stores;
    }
}
