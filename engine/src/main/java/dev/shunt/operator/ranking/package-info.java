/**
 * Rankings and windows. The state is the rows in their order, and ranks and results are computed from those when they are read. A change
 * is what they give after an update, less what they gave before it, and a read is an update from nothing.
 *
 * <ul>
 *   <li>Small partitions are computed whole, many in one {@code PartitionSlice}.
 *   <li>A ranking with a limit reads each partition only as far as that.
 *   <li>Any other large partition is cut into pages, each of which knows the running results at its ends. So only the pages
 *       around a change are computed.
 * </ul>
 *
 * <p>The calls of a stack read each other's results, so the {@code Stack} classes follow a change through them in turn, over pages of their own.
 */
package dev.shunt.operator.ranking;
