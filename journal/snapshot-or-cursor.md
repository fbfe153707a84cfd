# A fill keeps its cursor; a snapshot with a catch-up was no faster

*Reversed. Both sides here ran inside epochs and row by row. We now make [bulk backfills](bulk-backfills.md) from a snapshot.*

**Problem.** [The cursor](fill-cursors.md) tests each live change against the scan's position. The usual alternative scans a
snapshot, logs the changes meanwhile, and then replays them. We did not know which is cheaper under traffic.

**Built.** Commit `738a1c1` has both; `-Dshunt.snapshotFills=true` picks the snapshot for fills from tables. To outlast a
failover as a cursor does, the snapshot is a copy-on-write fork of the table, and the log lies in the shard's state. With
it on, `RandomDataflowTest`, which crashes and cancels fills, passed. It never ran on a cluster.

**Measured** with `FillBenchmark`: 10M rows, 6,000 writes in every epoch, and small pieces, so that much arrives during a
fill. CPU seconds of three runs side by side, with `lane_daily` as the only view:

| | Cursor | Snapshot and catch-up |
|---|---|---|
| 04 | 4.9, 5.2, 6.1 in 40 epochs | 5.3, 5.5, 6.6 in 43 epochs |
| 05 | 2.1, 1.4, 1.7 in 18 epochs | 2.0, 2.2, 2.3 in 18 epochs |

With all 240 views and 2,000 writes an epoch, the traffic itself was most of the cost and varied widely:

| | Cursor | Snapshot and catch-up |
|---|---|---|
| 04 | 23.8, 25.2, 22.6 | 23.5, 26.4, 23.5 |
| 05 | 10.9, 15.6, 13.7 | 9.9, 9.8, 8.7 |

The snapshot won that 05 all three times, and we did not find out why. The two ran the same number of epochs, and the
difference is more than the whole fill costs alone, so we suspect the timing of a compaction after 04.

**Choice: the cursor.** For the fill itself it was 6 to 8% cheaper in 04, and cheaper in two runs of three in 05. We had
expected more. But a scan is now so short that little arrives during it, and the [spool](spooled-fills.md) already defers
the costly part. What decides is the rest, which is reasoned: the snapshot copies each block that is replaced, logs every
change, has a third phase, and would need a consistent fork of both sides for each join. The cursor stores one key.
