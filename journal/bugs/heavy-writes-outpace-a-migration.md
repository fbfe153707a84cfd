# K12 again: a migration never ended while heavy writes outpaced it

**How it showed.** A write that is too much for a migration's state [makes it begin again](rebuilds-and-migrations-that-never-finish.md) from a snapshot that has
the write. If the next one always came before the build had ended, it began again for ever, and kept overlapping migrations queued.

**Cause.** Only a backfill can take such a write, and nothing kept the next one away.

**The first fix,** since replaced. From a migration's second restart on, `DeferredWrites` keeps transactions like the heavy one out of the log until it has ended.
- A write's cost is not known before it is computed, so it is known by its table and its size: at least half the rows of the largest transaction of the failed epoch.
  Only tables above the overwhelmed stores count, and never the clock's.
- The failed epoch has ordinary writes too. So a size counts only if under a fifth of the last 1,000 transactions would wait. Each further restart can add to these.
- If none does, and the build is estimated at 10 s or less, all writers of those tables wait, for at most 7 s.
- Ingest must not stop, and a writer that waits sends nothing else either. Waiting draws on 7 s of credit, which half the earlier rate of other writes keeps full.
  When it runs out all are let in, and 1, 2, 4 and up to 64 restarts pass before anybody waits again.
- A size does not count either if over twice as many such writes have passed as have ended a try. That is ingest, however rare beside the rest.
  Only those since the last backfill was attached count: on a real node each try let several pass before its index had the partners.

What waits is not committed, so no answer depends on any of this. Nothing is logged: a new coordinator learns it from two more restarts.

**Other designs.** Going live unbuilt, as set aside, ends the migration in name only, and replaces a fresh view by one that cannot be read. Going live at the build's
snapshot takes back writes that readers of the old view have seen. Rolling back abandons what was admitted.

**What the first form broke.** Each has a case in `OutpacedTest`.
- Writers of a quiet table waited for the whole build, 20 and 23 s in the test, if another table was busy. Its writes made them seem rare, and earned the credit for stopping all of them.
- Writes that had mostly been heavy over three tries waited without limit, even if there were no others. That ended such a migration, in 61 s on a real node. But it stopped all ingest for
  the whole build, with the ordinary writers of that table if they were the fewer, and the next such write set the new view aside. It was taken out: the old view staying fresh is the lesser harm.

**Tests.** `RestartsTest.aMigrationEndsThoughHeavyWritesGoOn`, `OutpacedTest`, and a storm in `RandomFaultsTest`.

**Cost.** The heavy writer, and others like it, wait for the whole build, and get `40001` every two minutes. All writers of a table may wait for 7 s.
The new view is still set aside by the next such write once it is live. No format changes.

**What that left open.** If the heavy writes are all of the ingest, look like the rest of it, or come from the same writer, a long build can end only if ingest stops for as long.
That is the worse of the two, so it goes on beginning again (`OutpacedTest.itEndsBesideSuchIngestToo`, `itEndsTooIfThereAreNoOtherWrites`). Nobody waits for a hold, which may last for weeks, nor for the
cluster's own rebuild, whose views say that they are catching up. A load that has reserved its place, and a transaction with the heavy rows beyond its first 512 kB, are not held back.
The work that a restart loses cannot be foreseen, so it can still take a migration past its window (`SetAsideRebuildsTest.oneThatBeginsAgainEndsWithinItsWindow`).
A rare writer of the same table and size waits with the heavy one if it has had no chance to pass. A deferred write keeps its gateway's later outcomes in the ledger, for up to two minutes.

## The second fix (K18, K25, K44)
**Found by** the audit of the promises (model-run), as the cases that were left open above.

**Fix.** The hidden state misses the write, and [catches up](../catching-up-after-a-heavy-write.md). A writer is kept out of the log only for a catch-up of over 4 s. That entry has the costs, and what is left.

**Tests.** The four cases of `OutpacedTest` that were expected to fail, `SetAsideRebuildsTest.oneThatCatchesUpEndsWithinItsWindow`, `FallingBehindTest`, and
`HeavyWriteIT.aHoldCatchesUpWithOneAndDoesNotBeginAgain`.

**Left of K44.** A migration that must begin again all the same can still pass its window (`SetAsideRebuildsTest.oneThatBeginsAgainEndsWithinItsWindow`).
