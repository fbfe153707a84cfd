/**
 * Resolves names and types as PostgreSQL 15 does, and builds relations.
 *
 * <p>Each SELECT is done in two steps. Its clauses are first bound within a {@link dev.shunt.sql.bind.SelectScope}, where an
 * aggregate, a window function or a subquery is just one more column. A {@link dev.shunt.sql.bind.Pipeline} then
 * stacks operators in SQL's order of evaluation, and computes each such column at the stage that first needs it.
 */
package dev.shunt.sql.bind;
