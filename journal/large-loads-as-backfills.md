# A large load as a backfill: a design, not built

**Problem.** A `COPY` of 3M rows under live views took 113 s, where a restore of 5.4M took 59. Both figures are from the engine before traces, and were not taken again.
Such a load goes through the live epochs in parts of half a second. Each part probes every join and group below it, and adds a run to each.

**Design.** Keep the [twins](bugs/writes-behind-a-load.md), the locks and the one place in the log, and change only how the origins get the rows.
Readers use the twins, so the origins may stand still, as the forks below [a patch](backfills-on-traces.md) do.

1. The commit forks the twins, as now. Every origin below the load's tables is held from that point, and takes a snapshot.
2. Each shard turns its part of the files into sorted runs of the table, in the background, and one epoch attaches them. The files are already cut by shard, so nothing is shuffled.
   The keys are locked, so no later write can lie under them.
3. Each origin below gets its source now less its source at the snapshot, stage by stage, by the backfill that patches use.
4. The epoch that attaches the last stage ends the load, and the twins are dropped.

`LargeLoadFeed`, `AdvanceLoad`, `Portion.Range` and the sizing of parts would go. So would the limit that a part is sized for the processors that the last one had.

**What has to be solved first.**
- A backfill belongs to a migration in the journal: its progress in checkpoints, its pace and its failures all name one. A load would have to be a second kind of owner.
- Its end is now a position in the log, so a replay finds it again. It would become a step that waits for a checkpoint, as a swap does, which adds about a second.
  A table's first load of 25,000 rows should not pay that, so parts may have to stay for those.
- A migration that begins in mid-load, and builds on the origins, would find them standing still. It would have to wait.
- A committed load cannot be rolled back, so a backfill that fails must set its view aside.

The other way round, with the load in forks and a swap, gives the tables new numbers, which every write and recent key names.
