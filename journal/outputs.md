# Outputs: positions that no replay can move, and a difference that needs no old version

**The problem.** The only way to learn what changed in a view was to dump it again: 7 s and 274 MB for one view of `parcels`. A changelog has two hard parts.
A replay after a failover cuts epochs elsewhere, so an epoch's changes cannot be sent. And at a swap, subscribers need the difference of two versions, of which the old
one may have stopped, or lost its state.

## Where a position lies
| Option | For | Against |
|---|---|---|
| Log each published epoch's end, and replay in the same epochs | Changes leave one epoch after the write | A replay is one long epoch today, which is about twice as fast. Backfills, freezes and set-asides would have to replay at the same places too |
| **Send only what a recorded checkpoint holds** | A checkpoint is never undone, so there is nothing to prove about replays | More checkpoints, and their delay |

Only the second was built. Whether an output equals its view is known only once all shards have reported, since any may hold a row that fails a check. So the stamp is an
empty epoch of its own, just before the cut. An output that is not whole is simply left out of it, and its changes go on adding up. That one rule covers failing views, unfinished
transactions, large loads, rebuilds and views that are set aside. Its price is that a large load delays the other writes to the same view; [an output on twins](bugs/subscribers-waited-for-a-load.md) has since ended that.

## The difference at a swap
| Option | Against |
|---|---|
| New flows less old flows | The old flows are gone when a view is set aside without a freeze, and are the suspects under `shunt rebuild` |
| Keep both versions' rows, and subtract on each read | Every subscriber pays for two scans, and both copies stay for the whole retention |
| **New flows less the output's own copy of the rows** | A copy of the view on disk |

The third is an ordinary backfill with two inputs, so it is paced, resumed, estimated and held like any other, and the engine gained one rule: a shard that loses the old output
hands its runs to the successor. The copy also gives snapshots exactly at a position. The rest of the planner never sees an output, as they are added to a finished plan.

## Resuming within a position
A position can have hundreds of millions of rows. Each row carries its number in an order that does not depend on who leads a shard, so any row's position can be given back.
Resuming reads and skips the rows before it.

## Whose position it is
A position was first only a version and a commit point, and the manual said to take a new snapshot after a restore. But a client that reconnects by itself cannot know of one.
A restored cluster refused `2/5` only until it had come that far itself. The copy then had the rows 1 to 5 and 103, and the view 1 and 100 to 103.
The cluster's id would have mended that, but not a second case: a sink that missed a new column and its revert took the new changelog for its own, expired one, and stopped.
So a position names its changelog, by the time of the first stamp. All shards have that already, and a successor inherits it. A vouch that gives up a recorded checkpoint is still not noticed.

## What the tests found
The simulation keeps a copy of every view through storms, and compares it with the model at each position. It found one bug: an output that was set aside by itself was mended
from stores of a later group that was still set aside. The check for such reads had looked at the plan before its outputs were added.

## The sink
Its position is the metadata of a consumer group's offset, committed in the transaction of its records. A position in our own log would need a second commit, and the two could disagree.
A first snapshot, new columns and a reset are one procedure: read the topic, and send what differs from a snapshot. So it can be cut short anywhere and repeats nothing.

## Measurements
Three nodes of 3 GB, the broker and all clients shared **three cores** of a loaded machine. Each figure is one run. The table had 2M rows of five columns, under a view of all its rows and one of 1,000 sums.

| | |
|---|---|
| From acknowledgement to a subscriber, at 10,000 updates a second | p50 0.5 s, p99 0.86 s |
| The same at 60,000 | p50 0.78 s, p99 1.15 s |
| The nodes' cores at 10,000, without and with 1,000 more subscribers of the sums, who took 177 MB/s | 1.20 (1.64 while cold), and 1.55 |
| An edit that changes 2,000 of the 2M rows | Live in 1.3 s; 2,000 records in the topic 0.4 s later |
| A sink's first copy | 270,000 rows a second |
| A sink, when an edit changes all 2M rows | 98,000 rows a second; then 102,000 (cold) and 136,000 |
| `parcels` at 500,000 rows, with changelogs on six views: cores for checkpoints and merges | From 0.13 to 0.28. The cores were full in both runs, which held 1,230 and 1,500 changes a second |

The last sink figure is low because the position's keys spill to files. We guessed that looking each up there was most of it, and replaced that by one pass over the files.
It gained a third at best. The rest has not been profiled.
