# A fill's partial aggregates wait in a spool, and a large MIN or MAX is packed

*Superseded: the spool has given way to [bulk backfills](bulk-backfills.md).*

**Problem.** At 100M rows, change 04 took 22 of the 45 s of Larkspur's 14 changes, and 05 took 7. Both scan 52M rows into
1.2M groups in random order, so every piece met nearly every group. In the profile of 04 the scan and its input were only
28% of the compute threads. The rest was unpacking, rewriting groups, an entry for each value of the MAX, and sealing
them, and checkpoints and compaction added over half as much again.

**How it was measured.** A tenth of that cluster in one JVM over real storage, with one replica and no sockets: 3 shards,
5.2M rows of `scan_events`, 120,000 groups, and only `lane_daily` and `lane_monthly` below. Each epoch has 2,000 changes,
and every second one a checkpoint. The machine was overloaded, so the figures are CPU seconds: of the compute threads,
then of the process until compaction is quiet. **Time to live on a cluster was not measured here.**

## What was built
Single runs, with pieces of 100,000 rows a shard:

| | 04 | Entries written | 05 |
|---|--:|--:|--:|
| Before | 18.0 / 28.6 | 5.8M | 7.5 / 12.2 |
| Partial aggregates spooled until the scan ends | 12.8 / 27.5 | 4.3M | 5.6 / 7.4 |
| And overflowing values packed | 10.7 / 20.5 | 0.8M | 5.6 / 7.5 |

- **The spool** (`engine.shard.Spool`) keeps arriving partial aggregates as bytes, in 128 buckets by key. It is part of the state, so
  it is checkpointed with the cursor. After the scan it is drained bucket by bucket out of the same budget. Each group is
  then written once, and passed downstream once.
- **The pack** (`engine.store.Overflow`) is one entry for up to 4,096 values that overflow together. It needs the spool,
  without which a group's values come a few at a time. Later changes are signed entries beside it.

Then with pieces sized to 0.4 s of CPU a shard. The first two rows ran side by side, as did the last three:

| | 04 | 05 |
|---|--:|--:|
| Before | 18.1 / 27.5 | 5.8 / 8.5 |
| Spool and pack | 9.5 / 16.7 | 4.7 / 5.9 |
| And: no key for a row that adds nothing, values presorted as primitives, a partial aggregate visits only the range it was given | 6.6 / 13.8 | 3.8 / 4.9 |
| That, adding up 256 groups before the exchange and not 4,096. Dropped: within the noise | 6.1 / 11.5 | 3.5 / 4.1 |
| That, with 4,096 again, and no compaction for a dropped spool | 6.9 / 9.6 | 3.4 / 4.4 |

The machine was quieter for the last three. An earlier run of the third row, with profilers on, gave 8.1 / 13.9.

## Result
Old and new side by side, three times:

| | Before | After |
|---|---|---|
| 04, compute | 13.4, 16.7, 14.4 | 6.1, 6.4, 6.8 |
| 04, process | 19.1, 25.2, 21.1 | 8.4, 8.9, 9.3 |
| 05, compute | 4.6, 5.3, 5.3 | 3.3, 4.3, 3.2 |
| 05, process | 9.2, 9.1, 7.5 | 4.1, 5.4, 4.1 |
| First build, process | 26.2, 22.3, 29.0 | 23.7, 19.2, 19.9 |

Steady traffic did not move. Single runs of the whole graph at 3M rows, in compute with traffic included: 04 went from 7.8
to 3.8, 05 from 3.7 to 3.0, and 11 stayed at 2.5 and 2.4. **Change 06 got worse**, from 1.0 to 1.6. We blamed its scan for
fetching each pack by key, but taking them in passing gave only 1.7 to 1.6. Draining made it three epochs instead of two,
and an epoch's traffic costs 0.4. Any fill of groups that just fails to fit one piece may pay such an epoch.

## Wrong guesses
- We expected the spool alone to remove most of 04. The process hardly gained, as each value was still an entry, and
  dropping the spool made `Reclaimer` rewrite the whole replica. Its threshold went from 15% to a third, which took
  compaction during 04 from about 4 s to 0.5. The price is that up to a third of a replica may be dropped data, until an
  ordinary compaction reaches it. The first build still pays, as its spool is over a third.
- We had not expected sorting to matter. With whole groups arriving at once it was 21%.

## Not built
- *Unsorted runs of values, merged only when the extreme is deleted.* One delete could then have to read all of a group.
- *Column blocks for base tables, and snapshot with catch-up.* Neither was built. The scan was a quarter of 04 when we
  began, and a snapshot would not have changed what the receivers do. Now the scan is the largest part: with spool and
  pack it was 80% of 05, a third of that inside RocksDB's iterator. Both were built later:
  [blocks](column-blocks.md) and [the snapshot](snapshot-or-cursor.md).

**Costs.** A spool takes disk until the fill ends, and the estimate allows for it by reasoning only. The count of scanned
rows stands still while it drains. Groups that each get one row gain nothing and still pass through it.

**Tests.** Eight bugs were put into the spool and the pack on purpose, and `SpoolTest` and `OverflowTest` caught each.
