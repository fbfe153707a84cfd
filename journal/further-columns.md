# A new column is written beside the runs that lack it

## The problem
Carrying a column from staging to the marts is the commonest edit there is. Each ranking, window and index on its way was built again, with all its columns.
`rivers` 01 adds one `INT` to 4M rows, and wrote 166 MB (234 MB before its demand and copies were forked). Groups and copies did not have the problem: they gain an accumulator, or one more copy.

**The limit.** The column takes 1.4 bytes a row, in two stores: 11 MB. To learn which row a value belongs to, its key must be shuffled with it.
So where rows are hardly wider than their key, bytes can fall tenfold, but processor time cannot.

## Options
Only the last was built. The others' figures are counted from the sizes of `rivers`' columns.

| Design | For | Against |
|---|---|---|
| Store no carried column, and look it up by the row's key | The edit writes nothing | Demand, referrers and a copy have a row each for every fact, which is more than the column. Without them a read or an epoch needs a second round between shards |
| Keep only the keys of the rows that win, beside their table, and read all else from that | The edit writes nothing, and the ranking is narrow | A read by the partition's key scans the table. It serves no union or join beneath the ranking |
| A second store of (key, column), joined by a lookup | Only the planner changes | The key is three quarters of such a row, so about 60 MB, for good. Every write and read pays a lookup. No ranking or binary join can have lookups |
| The same as a second trace within the operator | It serves every store | The same bytes and lookups, for good |
| **A second run beside each run, aligned by row number** | No key is stored. Operators see an ordinary trace, and new writes are whole rows. Merges end the division | Storage must know of runs that have two parts |

## How it works
- `WidenRows` finds a live store of the same rows whose first few columns decide the new ones. A ranking's sort keys nearly always do.
- The new store is an ordinary one, whose inputs give whole rows. Only its backfill differs (`FurtherColumns`): the scans leave out the old columns, and the snapshot includes the narrower store.
  If that store has been stopped, the backfill builds from the inputs alone.
- `TraceWidener` then goes through the sorted values and all runs of the narrower store side by side. A row and its retraction get the same value, so they still cancel.
  It counts that both have the same rows for each key, and fails the migration if not.
- The new columns come last in the order, so a `WidenedRun` keeps its fences and filters. Positions name a row's width, which is why the store remembers its first.

**Readers, and edits that change rows too.** A second call in a window changes the identity of all that reads the first, and those readers were built again, as their store was new.
`WiderStores` lets a reader of the wider store be compared with the live reader of the narrower, so it is kept or patched. Only its corrections read the wider store, which starts empty.
A store may also keep up to a tenth of columns that nothing reads, if a patch proves that they are fed as before.
Where a filter changes in the same edit, a fork without the new column is patched, and is the store that gains it.

## Measured
`BackfillBenchmark`, 30 shards, no replicas, the last of its rounds, on a busy machine. Seconds are processor time, and vary by a quarter. Each is one run.

| `rivers` 01 | Files written, MB | New state, MB | Seconds |
|---|--:|--:|--:|
| 4M rows, built again | 166 | 165 | 3.4-4.7 |
| Further columns | 72 | 13.6 | 2.8 |
| The last values stay on the heap | 14.1 | 13.6 | 3.1 |
| 2M rows with 12 more columns, built again | 503 | 502 | 9.3-10.2 |
| Further columns | 12.2 | 12.1 | 2.5 |

All state afterwards is 411 MB against 409, and 840.5 against 840.3. A change of the traffic took 48-71 µs against 38-72, a scan of the ranking 530-810 ns a row against
490-790, and a read of one gauge 0.75-1.2 ms against 0.5-1.2: all within the noise of that machine. A read that needs the new column fetches one more block for each, until the run is merged.

`RowCountsTest` counts 411,000 rows read for 183,000: the key columns of both stores, and the sorted values, are now read once.

**A long backfill still writes the keys.** It saves a range each second, so that it can resume, and those hold the deciding columns and the new ones: 72 MB for the 14 that stay.
Only what is sorted after the last piece has begun stays on the heap. On three nodes that shared a few busy cores, each stage of `rivers` 01 at 4M rows took 1.5 s, and the change's peak was 62 MB on each node.
So the aim of 25 MB holds for what stays, and for all that is written only if a stage ends within its first range. Time to live was not compared on a quiet machine.

## Tests
`RandomCarriedColumnsTest` ran 200 new seeds without a difference from PostgreSQL. Stores gained columns 1,707 times, in 322 migrations with failovers and 156 epochs that fell behind.
`RandomEditsTest` ran 1,000 new chains without a wrong answer. Two of them made the planner fail, in the keys of lookups, and both are mended.

## What it does not cover
- Rows whose stored columns do not decide the new one, as in the indexes of joins without keys. All columns would have to be shuffled to tell the rows apart, which is all the work of a build.
- The deciding columns must be the first ones. Any subset would do if the values of one index key fitted in memory, which a hot key's do not. So a new store has its keys first.
