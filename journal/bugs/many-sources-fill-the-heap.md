# Many sources with a backlog ended the coordinator

**Found by** a search for the mistake of [the sinks](sinks-fill-the-heap.md) elsewhere (model-run).

**How it showed.** Thirty Kafka sources, each 24 MB behind, ended a node of 1 GB with `OutOfMemoryError`.

**Cause.** Each source had buffers of its own, of about 32 MB in all. So had each map that spills to files, of 10 MB, and a source opens one for each table that it replaces.

**Fix.** Sources divide a quarter of the heap (`SourceBuffers`). Once all maps together hold an eighth, each spills at 512 KiB.

**Tests.** `ManySourcesIT`, `SpillingMapTest`.

**Cost.** With more than one source for each 128 MB of heap, fetches and commits are smaller. The rate was not measured.

**Left.** A running source keeps its size of fetch until it starts again. Sources that are each inside a large transaction at once hold a load's buffers each.
