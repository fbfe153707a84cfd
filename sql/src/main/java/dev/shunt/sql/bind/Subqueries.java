package dev.shunt.sql.bind;

/**
 * How closely a query's subqueries follow PostgreSQL where SQL leaves it open. Each way needs less state than the one before,
 * which is what counts in a view whose state would otherwise change every second.
 */
public enum Subqueries {
    /** They are computed only for the outer rows that use them, or else carry their failures to those, and hand on their order. */
    GUARDED,
    /** They are computed for all rows, and fail only where the result is used. It takes feature level 5. */
    CARRYING_FAILURES,
    /** The same, but only for a simple argument of an aggregate. */
    KEEPING_WITNESSES,
    /** They may be computed, and fail, for rows that nothing uses. */
    UNGUARDED,
    /** And their ORDER BY counts only for their own LIMIT. No view is run so; it shows whether only the order needs the time. */
    UNORDERED
}
