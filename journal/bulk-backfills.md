# A backfill is a batch job on a snapshot, and live changes wait for it

**Problem.** On `parcels`, which keeps a row for each parcel for nine levels, carrying one column down took 168-229 s at 20M
rows, and adding one lookup 393 s. DuckDB recomputes all that they touch in 6 s and 2 s. A [fill](fill-cursors.md) ran inside the
epochs, row by row: each row was boxed, hashed, written to a table in memory, saved, and then compacted again and again.

**Chosen.** Each store's backfill scans a snapshot in column batches, on threads of its own. It shuffles and sorts the rows,
spilling if it must, and packs them into [segments](segments-as-shard-state.md). A store is the sum of its inputs, so the changes
since the snapshot only have to wait in a buffer. One epoch attaches the segments on all shards, and the buffer is applied after
that. Each epoch applies what arrived in it and a budget more, so the buffer shrinks however fast it is added to.

## The trade-off with the cursor
The cursor is the loser, and its last commit is `165e749`. [An earlier trial](snapshot-or-cursor.md) found a snapshot no faster.
That was true, and beside the point: both sides of it went row by row. The gain is from batches, which only a snapshot allows,
as a cursor must see the state that each epoch has just changed. [earlier-benchmarks.md](earlier-benchmarks.md) has the alternating runs.

| Five machines of 6 cores, 60,000 changes/s, single runs | Cursor | Bulk |
|---|--:|--:|
| `larkspur`, 100M rows: first build, s | 26.5 | 16.4 |
| Change 04, which scans the largest table | 8.9 | 4.4 |
| Change 05, whose scan passes on few rows | 1.4 | 3.3 |
| Change 12, which is 35 small stores, one below the other | 0.7 | 4.9 |

So the cursor is better at small work. It also **lost less in a failover**: it went on from its last checkpoint, whereas a backfill that is
not yet attached starts again. `history` counts those rows. We accepted both, as the large changes are the ones that take hours.

## Options that were only reasoned
- *Catching up in rounds, each a bulk join between two pinned checkpoints.* It is faster if the buffer is large, and a stage could outlive a
  node. But the pin must be journalled and kept as files on all replicas. A buffer holds only the few seconds for which one store builds.
- *One snapshot for the whole migration.* Each store then buffers for the whole time, and a failover loses all. With a snapshot for each
  store, the stores above it are live when it starts.
- *Embedded DuckDB* for the stages was [built and measured](duckdb-for-bulk-stages.md).

## Wrong guesses
- **That the build would be the cost.** After this change the builds of all 12 changes take about a tenth of a node's processor time
  while they run. [Live writes](a-busy-node.md) take most of the rest, and a stage waits for their epochs twice.
- **That a level would cost a poll and two empty epochs.** It cost 0.25 s, as an epoch of writes slipped in while each small backfill was
  running. The migration now keeps its turn for 100 ms after it starts one, which took Larkspur's change 12 from 4.9 to 2.0 s.

## What is still slow
- A fork's patch, a check and a window are sorted in bulk, but then applied row by row, as the stores below must hear of them. Parcels'
  changes 05 and 06 are such patches. At 100M rows they took 89 and 84 s, against estimates of 15 and 21 and within their bounds.
- Groups and rankings are read row by row when they are a backfill's source. One shard's scan has one thread.
- Adding a column to an index builds the index again. Only groups take a new column as one more segment.
