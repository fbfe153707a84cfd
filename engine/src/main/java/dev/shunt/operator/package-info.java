/**
 * Operators on batches, which serve epochs, backfills and reads alike.
 *
 * <pre>
 * SourceOperator --&gt; FlowOperator --&gt; BatchInput --&gt; exchange --&gt; StoreOperator
 * a store or a join     filter         rows of a part    by key       groups, ranking, window, index
 * </pre>
 *
 * <p>An epoch takes a source's {@code changes} along this way, and a backfill all that it can {@code read}. A read of a view stops
 * after the filter and its columns.
 *
 * <p>An operator is compiled once for a node, holds no state, and is shared by threads. It gives {@link dev.shunt.batch.BatchCursor}s,
 * whose batches have at most {@link dev.shunt.batch.Sizes#batchRows} rows, and takes whatever else it holds from the
 * {@link dev.shunt.work.WorkContext} that it is given. How its input is cut into batches or epochs never changes the sum of its output.
 */
package dev.shunt.operator;
