# A patch just after a build took its whole view's disk again

**Found by** an independent test of budgets (model-run).

**How it showed.** A patch of 900 groups in 900,000 was queued behind the build of its view. It took 31 MB under `--max-disk 4MB` and a bound of 1.1 MB. A converted patch meets the same, as it waits for the live views.

**Cause.** No merge begins on runs that a backfill's snapshot holds. But one that was under way, as after a build, was given to the origin and not to the snapshot. The fork was then made from the snapshot's runs, and shared none with its origin.

**Fix.** Such a merge is dropped, and done again for both once the backfill has ended. The patch now takes 35 kB.

**Cost.** The work of that merge. Until the backfill ends, reads search the unmerged runs, as they do if it had not begun.

**Test.** `LeaderStateTest.aForkOfASnapshotSharesItsOriginsRunsThoughAMergeWasUnderWay`.
