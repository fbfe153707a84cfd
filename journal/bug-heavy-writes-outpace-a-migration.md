# K12 again: a migration never ended while heavy writes outpaced it

**How it showed.** A write that is too much for a migration's state [makes it begin again](bug-rebuilds-and-migrations-that-never-finish.md) from a snapshot that has
the write. If the next one always came before the build had ended, it began again for ever, and kept overlapping migrations queued.

**Cause.** Only a backfill can take such a write, and nothing kept the next one away.

**Fix.** From a migration's second restart on, `DeferredWrites` keeps transactions like the heavy one out of the log until it has ended.
- A write's cost is not known before it is computed, so it is known by its table and its size: at least half the rows of the largest transaction of the failed epoch.
  Only tables above the overwhelmed stores count, and never the clock's.
- The failed epoch has ordinary writes too. So a size counts only if under a fifth of the last 1,000 transactions would wait. Each further restart can add to these.
- If none does, and the build is estimated at 10 s or less, all writers of those tables wait.
- Ingest must not stop, and a writer that waits sends nothing else either. Waiting draws on 7 s of credit, which half the earlier rate of other writes keeps full.
  When it runs out all are let in, and 1, 2, 4 and up to 64 restarts pass before anybody waits again.
- If over three tries no more writes of that size have passed than have ended a try, they are not ordinary ingest, however few others there are. They wait without that limit.
  Only those since the last backfill was attached count: on a real node each try let several pass before its index had the partners, and so it never ended.

What waits is not committed, so no answer depends on any of this. Nothing is logged: a new coordinator learns it from two more restarts.

**Other designs.** Going live unbuilt, as set aside, ends the migration in name only, and replaces a fresh view by one that cannot be read. Going live at the build's
snapshot takes back writes that readers of the old view have seen. Rolling back abandons what was admitted.

**Tests.** `RestartsTest.aMigrationEndsThoughHeavyWritesGoOn`, `OutpacedTest`, and a storm in `RandomFaultsTest`.

**Cost.** The heavy writer, and others like it, wait for the whole build, and get `40001` every two minutes. If it is the only writer, nothing is acknowledged for that long. All writers of a table may wait for 7 s.
The new view is still set aside by the next such write once it is live. No format changes.

**Still open.** If the heavy writes look like the rest of the ingest, or come from the same writer, a long build can end only if ingest stops for as long.
That is the worse of the two, so it goes on beginning again (`OutpacedTest.itEndsBesideSuchIngestToo`). Nobody waits for a hold, which may last for weeks, nor for the
cluster's own rebuild, whose views say that they are catching up. A load that has reserved its place, and a transaction with the heavy rows beyond its first 512 kB, are not held back.
The work that a restart loses cannot be foreseen, so it can still take a migration past its window.
