# A small write waited for the whole of a large transaction (K24), or missed its rows (H2-4)

**Found by** the developers, as the price of [an earlier fix](copy-overwrote-later-writes.md). H2-4 by an independent test of histories (model-run).

**How it showed.** An `INSERT` of a key that a large `COPY` also had was answered only when that had ended, and got `40001` after two minutes.
A `DELETE` or an `UPDATE` of a key that the `COPY` *added* did not wait, and found no row. The row then appeared, though the `COPY`'s client had gone before they were sent.

**Cause.** A later slice of the load would have replaced the write, so the load locked its keys. But a statement that finds no row commits nothing, and so never met the lock.

**Options** for letting the write win. Only the last was built.

| Option | |
|---|---|
| The shards leave overwritten keys out of later slices | Each epoch's order must carry the keys, and a replay must use the set as it was then |
| The write goes to the twin, and the table takes the twin's row at the end | The shards must keep a set of keys in checkpoints, and tables gain a new operation |
| The ledger keeps the write, and puts it into the backlog again after the last slice | Nobody reads the table in between, and the twin gets the row that it has. Epochs, replays and the engine do not change |

**Fix.** From feature level 5:
- A transaction that is no load, and depends on no key within the load's bounds, commits at once. `Overwrites` keeps its changes within those bounds. That also holds while a statement reads at its reserved place.
- A `DELETE` by key counts a row that the load puts, and goes on too, unless the load deletes keys around it.
- Every other statement by key waits for a locked key before it reads, with or without a row. That wait can be cancelled, and has no limit of two minutes.

**What readers see.** The write, then the load without that row. Each state is that of whole transactions, and the last is that of the log's order. But no single order explains both, which is why
[we had refused this](writes-behind-a-load.md#a-key-that-both-write). An answer within ten seconds, a write that shows, and a write that wins cannot be had together in any other way.

**What still waits.**
- *A write that reads the row,* such as `SET n = n + 1`. From the old row it would lose the load's update. From the load's row it would show a part of a transaction.
- *A `DELETE` of a row of a load that deletes too.* Only its files know whether it leaves a row there, and two must not count one.
- *A transaction of over 1 MiB,* whose rows the ledger never has.
- *All of them, once the kept rows take half of the backlog's memory,* a sixteenth of the heap.

A statement that does not name its keys reads the twin, as under PostgreSQL's `READ COMMITTED`, and misses rows that the load adds. An independent test of this fix (model-run) showed that
for a load whose client had gone, where it is wrong. Making all such statements wait would hold up writers of other rows. So they wait only once no node names the load in its report,
which a node stops doing when the client hangs up or gets an error. `LargeTransactionIT.norDoesALaterDeleteOfARangeMissItsRows` tests that.

**Cost.** That memory on each voter, and the kept rows are computed once more. Four optional fields. In the load's last moments, while those rows go into the backlog, a `DELETE` of one of its keys waits.

**Tests.** `CostlyLoadTest.aWriteOfAKeyOfTheLoadIsTakenWithinTenSeconds` and `itsRowsAreWrittenAndDeletedInTimeUntilItsEnd`, three in `LoadLocksTest`, the storm of copies in `RandomFaultsTest`,
and `LargeTransactionIT.aDeleteCountsExactlyBehindALargeCopy` and `aLargeCopyWhoseClientHasGoneOverwritesNoLaterWrite`.
