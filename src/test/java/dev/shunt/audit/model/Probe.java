package dev.shunt.audit.model;

import java.util.Locale;

/** A query whose answer the oracle knows. */
public enum Probe {
    PROGRESS,
    COUNTERS,
    ACCOUNTS,
    BY_ACCOUNT,
    DAILY,
    REGIONAL,
    LEADERS,
    /** A lookup by key, which asks one shard. */
    BUSIEST_ACCOUNT,
    ORDERS,
    KEPT,
    PLACED;

    static final long BUSIEST = 16;

    public String sql() {
        return this == BUSIEST_ACCOUNT
                ? "SELECT * FROM by_account WHERE account = " + BUSIEST
                : "SELECT * FROM " + name().toLowerCase(Locale.ROOT);
    }

    public boolean hasARowPerOrder() {
        return this == ORDERS || this == KEPT || this == PLACED;
    }
}
