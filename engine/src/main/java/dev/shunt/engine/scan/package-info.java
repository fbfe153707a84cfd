/**
 * Reads one shard's part of a source from a snapshot, in batches of columns, for a bulk build.
 *
 * <p>Rows come with weights, which may be negative: what has changed in an index since it was built is not merged into
 * its blocks here, but comes as batches of its own. Filters, projections and joins are linear in the weights, and the build
 * adds them up at its end.
 */
package dev.shunt.engine.scan;
