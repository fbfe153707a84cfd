# The interfaces of the next engine

## The problem
`parcels` needs over four times DuckDB's time for a month's changes, and the profile is flat. Changes, stored rows and the rows of
backfills have no type in common, so each operator exists two to five times. The engine is to be replaced, by several people at once.
That needs interfaces which do not move, and tests that say whether a new part is right before the others exist.

Nothing here was timed, and nothing here is meant to be fast. The implementations are the plainest that pass the tests.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a trace mutable? | No. `insert` gives a new list of runs | A mutable one with `snapshot()` and `fork()`. A join needs its sides before and after an epoch, and a store that overruns must be dropped with no replay. With a value all three are free. The price is a list of some 15 references for each store and epoch |
| How does an operator pause? | It gives a cursor, and the driver stops calling. A call may give an empty batch | Trino's `needsInput`/`addInput`/`getOutput`, which needs a state machine in each operator. Virtual threads, which the seeded simulation cannot schedule |
| What crosses the exchange? | Rows of a store's *parts*, which are linear: totals by key, the values of one `MIN`, or whole rows | Partial aggregates as objects, as epochs have now. Backfills already use parts, and they add up on any shard in any order. So an epoch and a backfill differ only in whether the source gives its changes or all its rows |
| How do rows add up? | Three ways: weights, totals, and the latest row | Weights alone, as in DBSP. A sum would then be retracted and inserted again at each change, and a load would have to read each old row first |
| Is a failure a value in a vector? | No. A failed call is NULL, and a check holds the row, as now | A mask of failed rows. Every key, block and operator would need a rule for it, and a failing key of a join has no partner to be dropped by |
| Does an update carry its changed columns? | No. The old and the new row are neighbours in a sorted batch | `Change`'s mask. An operator can compare the neighbours in the columns that it reads. `WorkFollowsChangesTest` holds it to that |
| Who closes a cursor? | Nobody. Memory belongs to the context, and files to a pin | `AutoCloseable` cursors. An abandoned operator then has to unwind a tree of them |
| What is a file? | All the runs of one checkpoint, or one merge | A file for each run: 73 stores and 160 shards would flush 11,000 files a checkpoint. The price is that a file stays until its last run is merged away |
| A library for the files? | None. Blocks are our `PackedColumns`, under the JDK's CRC32C | Parquet and Arrow cannot find one row by key without decoding a page, and have no type for a NUMERIC whose scale differs from row to row. This is by reading, and was not measured |

**Adapters.** The row operators keep their state in keys and values, so wrapping them inside the running engine would convert every
row twice, and slow it. They are wrapped in the tests instead. `RecomputingStore` keeps its parts in real traces, and has the row operator compute
a key's rows from those. `RecomputingJoin` does the same by nested loops. `BatchGraph.operatorOf` says which operator serves which store, so a new
one runs among the stand-ins from its first day. Backfills already use the batch, the shapes and `FlowOperator`.

## What the tests showed
- **Tiny sizes found no wrong row in today's engine,** in 400 seeds of `RandomDataflowTest` and 250 new seeds of each of four random tests against PostgreSQL.
- **They did make 4 of 300 seeds run for ever,** or for over 400 epochs. I suspected a deadlock. But that test crashes one epoch in ten, and a small heap lets an epoch store
  one block, so with blocks of one row the backfill began again and again. Crashes now end after a migration's 200th epoch, and a migration must end by its 5,000th.
- **Each of the five flushes in `trace.files` is needed.** With any one taken out, `ReplicaFilesTest` fails for all three seeds.
- **A group's key must be made canonical when it is read from a part.** A part keeps `1.50` as it was fed, and the group shows `1.5`. The first
  version of the rig forgot that for `FedValues`, and 2 of 40 seeds caught it.

## Left open
- A lookup searches every run, one key at a time, and decodes through `Object[]` dictionaries. It has no filters, and no search in step.
- A run knows its rows and its blocks' last positions, but not its heaviest keys.
- A trace cannot gain a column. Tables need that for `missingValues`, and indexes for a column as a file.
- `DiskFolder` opens the file for each read. Mapping against `pread` is still to be measured.
- `insert` holds its run on the heap, and charges no context. Whoever keeps the traces must, and must force a checkpoint.
- A context cannot take memory back from a cache. `tryResize` lets a buffer spill by itself.
- The rehearsal and the simulation still run on `MemoryState`, at the standard sizes.
- `BatchOperatorsTest` draws no window, patch or fork.
