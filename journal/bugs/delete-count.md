# K5, A2: a DELETE by key gave wrong counts

**How it showed.** Two connections that took turns were both told `DELETE 1` for one row, and a `DELETE` after another's acknowledged `INSERT` said
`DELETE 0`. Behind a large load it counted the keys that it named, with a warning.

**Cause.** It [counted at a published point](../counting-a-blind-delete.md), corrected only by its own connection's writes.

**Fix.** The coordinator confirms its lead, and gives the newest epoch together with what the log has for those keys beyond it: the backlog, and the queue of a
large load, in the order in which they will be computed (`PendingWrites`). The gateway reads the keys in that epoch, even in the middle of a load, and lays the
rest over them. It reads a load's remaining files itself, only those of the keys' shards, and remembers each file's bounds (`PendingRows`).
So the statement waits neither for an epoch nor for the load. [Its commit checks the count](overlapping-deletes.md).

While an internal error stops all epochs, it works only for keys written since the last checkpoint, and otherwise fails with `XX000`. The warning is gone.

**Tests.** `LargeTransactionIT`, `LargeLoadTest`, `TransactionsTest`.

**Cost.**
- Each such statement takes a round through the coordinator and a majority of the voters, and a scan of the writes that are not yet published. With three nodes on
  four cores of a busy machine, six connections sent transactions of 100 inserts and a `DELETE` of ten keys. One run each: 262 a second with a median of 20 ms
  before, and 220 with 25 ms after. Without the `DELETE` the two builds gave 287 and 349, so the noise is as large. An earlier try of the same round, on five
  machines, took Larkspur's median acknowledgement from 19 to 70 ms.
- Behind a load of 900,000 rows it took 0.2 s. That grows with what is left of the load, if a key is within the load's bounds: once on each node for keys that
  came in order, and in each statement for others. No larger load was measured.
- The request is new at feature level 2. At level 1 the statement waits as `FLUSH` does, and for the end of a large load of its table.
