# One pool for what clients hold

**The problem.** Each way to fill a node's heap had been given a ceiling of its own. Those of clients came to 89% of the heap, or 213 of the smallest node's 240 MB, where an idle node holds about 25.
Each of 500 connections also had about 1 MB that nothing counted. [A heap dump](bugs/shares-add-up-to-more-than-the-heap.md) showed both, and that one share held nearly three times its figure.

| Option | Why not, or what it costs |
|---|---|
| Smaller fixed shares that add up | With eleven shares, a lone query or transaction would get a third of what it has had since the first release |
| One limit for all, without shares | Idle connections with prepared statements would keep every read and every login out |
| Refuse by the heap that is used after a collection | G1 leaves garbage in old regions: young collections ended at 237 MB when a full one then found 95 MB. And it tells nothing of who should give way |
| **One pool; each share has a limit and a guarantee** | Chosen. Work that is alone keeps its old limit. Beside other heavy work it may get only its guarantee |

A share's claim is the larger of its guarantee and its use. Claims grow under one lock, and only if their sum fits. Within its guarantee a share takes no lock.

**Free allowances became a share.** 64 to 256 KiB were free for each connection in each of five places. Now 4 KiB are, which the connection's own charge covers, and amounts up to 128 KiB come from a share
that large ones cannot touch.

**Waiting must not deadlock.** A message holds its room while its write waits for a transaction's memory. The one transaction that may overdraw would then wait for room for its next message, until both timed out.
So its writes and its messages have guarantees of their own.

**What is not proved.** The node's own work is counted against the pool, but is never refused by it: a client could otherwise have views set aside. Its limits alone add up to more than the heap, and what clients hold is not taken back.
To close that, epochs would have to wait for memory, and the pool would have to cancel queries and drop prepared statements. Planning, samples, the log's cache and sources have limits but no gauge.

## The node's own shares
Its fourteen limits add up to 232% of the heap. Cutting them to fit would take over half from each, and set views aside that now fit. So they stay as limits for a use that is alone, and the
pool says when they are too much together: while it is overdrawn, every use that can evict, spill or wait keeps to a quarter of its limit. That is the caches of index pages, filters and patterns,
scratch maps, unsaved changes, and all of an epoch's or a shuffle's rows that can spill. Nothing fails for it, so a client still cannot have a view set aside. Planning is now counted.

**This is not a proof.** The limits that cannot shrink are still over the heap: an epoch's long values, send queues, the backlog, the log, planning, samples, sources and sinks.
It has unit tests, and has not been run against a node at the edge of its heap.
