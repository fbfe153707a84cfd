# Many kinds of large input at once ended a node (S4, S5, K14)

**Found by** `LargeInputIT.soAreAllAtOnce`, in one CI run of three.

**How it showed.** The node of 640m lost all its connections. With `-XX:ActiveProcessorCount=32` on four busy cores, two of four runs of that load ended in `OutOfMemoryError`.

**Cause.** A heap dump had 231 of 240 MB reachable:

| Held | MB | Its share |
|---|---|---|
| 40 messages of 900 kB that waited for the memory of writes | 80 | 30 |
| Prepared writes, and their bound forms | 45 | 45 |
| One query's padded constants | 30 | 48 |
| The connections' buffers | 20 | None |

A message was charged its length, rounded down to 768 KiB. It held its bytes and its text, and G1 gave each a whole region of 1 MiB. Our guess, that the shares add up to too much, was the other half: they came to 213 MB.

The same search found more that nothing counted: messages under 256 KiB, a message larger than its whole share, the syntax tree of a write, the long constants of a write, a write between its `Parse` and its `Sync`,
the buffers of `COPY`, and the constants that `VectorCompiler` folded.

**Fix.** [One pool](../one-memory-pool.md) lends all of these. Large arrays count by whole regions. A message without room is skipped, and fails as a statement does: to close the connection
while the client was still sending lost the error. The data of `COPY` is read in pieces.

An independent test of that fix (model-run) found two more. Twenty-four `DELETE`s by arrays of 100,000 keys ended a node of 1 GB (P2-3): a key took about 240 bytes, and was charged 18. Keys and the elements of
parameters are now counted. And writes of 2 MB that used to run got `54000` (P2-5), as their syntax trees now counted against the eighth that a transaction may hold. Binding may now take 5/16 of the heap.
It also had a message wait 30 s behind one that could not fit beside a stalled client (P2-8). Whoever fits now passes a line that has stood still for half a second.

**Tests.** `LargeInputIT.soAreAllAtOnce`, unchanged; `CrowdedNodeIT`; `MemoryPoolTest`; `WaitingLineTest`; `VectorCompilerTest`.

**Cost.** A message other than `COPY` data may have a 16th of the heap, so 64 MiB need `--memory 2g`. A write that takes the general parser may have a token for each 320 bytes of heap.
On a node that is busy otherwise, a query may get a 16th of the heap where it had a fifth. Replies are sent each 16 KiB, and not 32. A constant that outgrows its text is computed for each batch. Speed was not measured.
