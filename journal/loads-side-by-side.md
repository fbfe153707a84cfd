# Loads in proportion to the cluster

**Problem.** Forty machines loaded 1.3M rows a second and were 90% idle, where they had once loaded 14M. Nothing below was run on forty machines, or on 32 cores.

## Two limits that did not grow with the cluster
**300,000 unpublished rows.** [The fix for costly loads](bugs/load-sliced-by-other-rows.md) used one number for the size from which a load is large, and for all smaller loads together.
An epoch began only every 250 ms, which makes 1.2M rows a second. Now:
- All whole loads together may have 50,000 rows for each core that has a shard, and still only three seconds of work. A part of a large load may have a sixth of those rows, as before.
- Each load in the backlog counts by the speed of its own tables. Otherwise a cheap one would take costly rows ahead of it for cheap.
- An epoch begins once a quarter of those rows wait.
- Epochs of loads count in full towards the next checkpoint. By reading, short ones reached the 3 s at which writers are held before a checkpoint was due.

`LoadsSideBySideTest` simulates nodes of four cores at a ten-thousandth of the limits, with three loaders each. It *assumes* 50 ms for an epoch, and what stands for 2 core-microseconds for a row.
So it shows what the coordinator admits, and not what machines can do. The four changes were not run apart.

| Nodes | 3 | 6 | 12 | 24 | 40 |
|---|--:|--:|--:|--:|--:|
| Millions of rows a second, scaled back | 2.9 | 4.1 | 7.8 | 15.2 | 23.9 |

The price: if a table's rows suddenly cost far more *and* all fall on one shard, other writes wait longer than before, by the ratio of the new limit to the old.
We first counted cores alone. Three nodes that each saw the same three cores then got room for nine, and a write was unseen for 4.4 s behind a costly load. So the shards bound it too.

**Every key went through the Raft log.** A load sends the hashes of its keys if somebody has read in order to write in the last ten minutes. A `FLUSH` counted as such a read, and `shunt up` sends one.
It also sent them while any large load ran, as each table's first does. A profile showed the voters decoding longs. We blamed the large loads, mended that, and saw them still; the `FLUSH` was the main cause.
They still go through the log within ten minutes of an `UPDATE`.

## Costly rows on one shard
The simulation confirmed the price. When rows became 30 times as costly and one of 12 nodes had them all, an acknowledged load was unseen for over 10 s, and a steady writer waited 40 s.
Counting each file's fullest shard would not help, as it is a view that brings the rows together.

So the room of the whole cluster is given only while no acknowledged write is unpublished, and nobody else has written for 2 s (`Acknowledgements`). What is committed among those rows is
acknowledged once it shows. Beside other writers the limit is 300,000 again. A loader's connection now waits for its epoch. The first small write that meets such rows can still wait long, but has been promised nothing.

## Processor time
20M rows of `parcels` by `shunt bench --part 1/1`, into three new nodes of 3 GB with 6 shards. Nodes and generator shared three cores of a busy machine. One run each, with each step on top of the last.
The generator did not change, so its time shows how much the machine's speed varied: more than any one step gains.

| | Seconds | Nodes, core-µs a row | Generator | Ratio | A voter's log |
|---|--:|--:|--:|--:|--:|
| Before | 42.8 | 5.6 | 0.53 | 10.6 | |
| The new limits; plain values encoded from their bytes (`PlainValue`), lines found by words. Under the profiler | 38.2 | 5.1 | 0.62 | 8.2 | 154 MB |
| No hashes after a `FLUSH` | 35.6 | 4.7 | 0.54 | 8.6 | 24 MB |
| Shards decode rows where they lie (`TableWrites`) | 41.2 | 5.4 | 0.71 | 7.7 | |
| Not adopted: the third row with `-XX:G1HeapRegionSize=8m` | 32.5 | 4.3 | 0.53 | 8.1 | |

By profile, the gateway's part fell from 1.0 µs a row (in a run of 10M rows) to 0.54. In the second row, the compilers took 0.9, decoding and sorting on the shards 0.33, the network and its codec about 0.5,
merges and checkpoints 0.35, and the load's files 0.2. The roofline is about 0.5 in all, by estimate: some 60 bytes parsed once, sent twice, written three times and packed once.

## What is left
- A file is copied about four times for each holder, as it is a field of a Smile record. At 1 MB these copies are humongous objects in a small heap, which is probably why larger regions helped.
  Send it as plain bytes, encoded once.
- The gateway still makes a `RowChange` and two arrays for each row, and a change has 12 bytes of lengths and table number.
- A large load under views: [since built](large-loads-as-backfills.md).

## A test that depended on the hash
`norDoesASteadyWriterWaitForThem` means to charge an epoch as if one node had all its rows. It charged each node's rows twelve times instead, so a load of 19 rows with five on one node cost as much as 60,
and took 10.96 s once other changes had shifted the draws. It now charges the epoch's own rows, each at twice the earlier cost. With bulk room always allowed, it fails at 37 s.

This was checked again later (model-run). That case still fails without the guard, and today it also passes under the old charge, at 9.2 s. But the change also eased the case before it, whose cost was not doubled.
Under the old charge that one gives 14.4 s, as one load has four rows on a node and so costs that much by itself: [K26's remainder](bugs/heavy-write-holds-up-all-views.md). It now also runs at 90 times the cost, where one load takes 8.6 s.
