/**
 * What the shards keep and how changes flow between it, as plain data: the planner writes it and the engine runs it.
 *
 * <p>Only a {@link Store} has state. Joins, filters and projections are computed, both for changes and on read. Here an
 * expression never throws: a call that fails gives NULL, and a {@link Store.Check} notices.
 */
package dev.shunt.dataflow;
