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

    public String relation() {
        return this == BUSIEST_ACCOUNT ? "by_account" : name().toLowerCase(Locale.ROOT);
    }

    /** The prefix is empty, or a schema and its dot. */
    public String sql(String prefix) {
        return "SELECT * FROM " + prefix + relation() + (this == BUSIEST_ACCOUNT ? " WHERE account = " + BUSIEST : "");
    }

    public boolean hasARowPerOrder() {
        return this == ORDERS || this == KEPT || this == PLACED;
    }
}
