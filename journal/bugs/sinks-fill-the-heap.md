# O2-3: a sink's reset, or many sinks, ended the coordinator

**Found by** an independent test of sinks (model-run).

**How it showed.** With `compression.type=zstd` and 10,000 rows of 50 kB, `reset-sink` ended a node of 1 GB with `OutOfMemoryError`, and so did its next start. Sixteen sinks of 128 partitions each were the same script's other case.

**Cause.** A sink read its topic 10,000 records at a time, as [sources once did](compressed-topic-fills-the-heap.md). Each producer could buffer 32 MB, and took 256 KiB for each partition that it had a record for.

**Fix.** Sinks poll by bytes too. Their producers and consumers divide an eighth of the heap (`SinkBuffers`).

**Tests.** `SinkMemoryIT`, `SinkBuffersTest`.

**Cost.** Many sinks, or those of a small node, send smaller batches. A 5th, 17th or 65th sink can start the others again, from their last positions. Each sink needs 1 MB however many there are.
