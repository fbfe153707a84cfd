/**
 * Chooses the stores that would keep a graph in normal form fresh, with their keys and the order of joins. A store gets
 * a column only when something reads it.
 *
 * <p>A {@link Blueprint} lays out the views one by one. Rows whose joins are all on whole keys are a {@link Snowflake}, and
 * need no index. For each other join, {@link LayoutSearch} takes the way that builds
 * the least: to read a join that covers it ({@link SharedDesigns}), or to join two parts ({@link JoinOrder}) whose
 * indexes are shared, live ({@link LiveIndexes}) or new. What is live guides the choice, but which live store serves
 * which design is decided later, in {@code reuse}.
 */
package dev.shunt.planner.layout;
