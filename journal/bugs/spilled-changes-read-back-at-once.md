# One small INSERT into many gathered groups ended the node (N5, K32)

**Who found it.** An independent test (model-run).

**How it showed.** A view had 300 groups of `json_agg`, of 850 kB each, on a node of 1 GB. One `INSERT` added a byte to each. The node ran out of heap, and again after a restart.

**Cause.** Not the uncounted results that we had suspected. Thread dumps showed that the window's 600 old and new rows did spill to a file, as they should.
But `ShardGuard.inBatches` takes under 2,048 rows for few, and read them all back into a list before it passed on the first: 510 MB, which nothing counted. Any store with long rows could do that.

**Fix.** They are passed on a batch at a time. What is made of them is counted, so the view is set aside when it does not fit, and is fresh again once it has caught up or been built again.

**Test.** `NodeLimitTest.aFewChangesAreReadBackOneBatchAtATime`.

**Cost.** None.
