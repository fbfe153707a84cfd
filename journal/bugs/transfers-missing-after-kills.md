# K22: after kills of the connector, transfers never landed

**Found by** `DebeziumCrashIT`, once in seven runs under load: 408 of 2,732 transfers were missing 45 s after the last kill. No log was kept.

**How it was repeated.** On two crowded cores, 150 kills showed nothing. With offsets saved every 10 ms, the first run of 16 kills had the same symptom, and its topics were kept.
The source had stopped, with "does not have the changes that the end of transaction 7672 counts". Every change was in Kafka. We cannot prove that the first failure had this cause.

**Cause.** Kafka's producer flushes partitions unevenly. The worker died when one partition had its changes of transactions 7672 and 7673, and the topic of transactions only the beginning of 7672.
The next run began 7672 again, so its end counted only second copies. In that partition they lay behind the first copy of 7673's change, which had to wait for its turn.
The source took that for a loss if the other partitions had later records too, and otherwise waited.

**Fix.** `TableChanges.countHiddenRepeats` reads such a partition from the time of the second beginning, only to count. We first meant to count the first copies instead. But a connector that goes on
in mid-transaction numbers the rest afresh, so that could have landed a transaction without a change that was still on its way.

**Test.** `DebeziumOrderIT.soDoesOneWhoseSecondCopiesLieBehindAChangeOfTheNext`.

**Cost.** A few more fetches after such a crash.

## A wrong guess, and another bug
We first suspected the standalone worker's file of offsets, which it empties before it writes it. Under load that was empty in 0.2% of 130,000 samples. A kill at that moment makes the connector take a new snapshot on its old slot.
When we emptied the file ourselves, no transfer was missing, but **there were eight too many, and the source said `streaming`**.

**Cause.** The old slot brings insertions from before the snapshot. `OriginTable` let all such pass as harmless, before it looked whether the table has a key.

**Fix.** In a table without a key they are compared with the snapshot's rows, like those from during it, and stop the source.

**Test.** `DebeziumOrderIT.anInsertionFromBeforeASnapshotThatIsSentAfterItDoesNotDoubleARowWithoutAKey`.

**A fault test was changed.** `DebeziumCrashIT.noReadShowsAWrongTotal` demands all rows, so it would fail at that rightful stop. It now kills the worker only while the file is whole. An independent check (model-run)
found that weaker, so `afterAKillThatEmptiesTheOffsetsTheSourceHasAllRowsOrStops` has the other kill every time, under the same workload and readers.
