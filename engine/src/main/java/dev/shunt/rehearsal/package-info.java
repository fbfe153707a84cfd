/**
 * Tries a plan out before it is admitted. A planner's rule can be wrong for a shape of SQL that no test has, so the
 * user's own SQL is the test: the real plan runs on an engine in memory, over a few dozen rows in each table, and the
 * views are compared with a plain evaluation of their definitions.
 *
 * <p>{@link dev.shunt.rehearsal.RehearsalRun} is one such run. {@link dev.shunt.rehearsal.RehearsingPlanner} plans again,
 * with fewer rules, when one fails.
 */
package dev.shunt.rehearsal;
