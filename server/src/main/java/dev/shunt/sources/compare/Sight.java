package dev.shunt.sources.compare;

/**
 * Which rows a query of the origin sees. MySQL logs a transaction before it commits, so a change may have landed that only
 * {@link #UNCOMMITTED} shows. Such a query, and then one of {@link #COMMITTED} rows, together see all that has landed, and wait for no lock.
 */
enum Sight {
    COMMITTED,
    UNCOMMITTED
}
