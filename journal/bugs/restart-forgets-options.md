# K12: a migration that began again forgot what it was asked for with

**How it showed.** After a heavy write, a `--full-refresh` was planned as a patch of the very state that its author did not trust.

**Cause.** The journal kept a running migration's plan, but not its options, so `QueuedMigration.restarting` made some up.

**Fix.** `Migration.options` keeps them. One that began at feature level 1 has none, and begins again as a full refresh, which is right either way.

**Test.** `RestartsTest.aFullRefreshReusesNothingWhenItBeginsAgain`.

**Cost.** One field at level 2.

## K12 and V15 again: rolled back on an estimate
**How it showed.** At first a restart was also judged again by `--max-disk` and `--max-memory`, so a write could still end an admitted migration. With no limit
at all, so could the estimate for a full disk, which can be several times too high. And V15's probe failed once in four runs: the plan that was to replace
its patch was not taken. Any objection to that plan, even one to the upkeep under a burst of writes, rolled the migration back.

**Fix.** What has been admitted is estimated again, but not judged again. Only [a disk that does fill](backfill-fills-the-disk.md) ends it. If it is not expected
to fit, nothing more is reserved for it, as that would stop all writers at once. `late` now also says that the bound on disk was passed.

**Tests.** `SetAsideRebuildsTest.aMigrationThatAWriteHasTakenPastItsLimitOnDiskGoesOn`, which replaces the test of the rollback, and the case after it;
`OverrunTest.itIsNotGivenUpOnTheEstimateOfThat`; `SpeedTest.soDoesOneBeyondItsBoundOnDisk`.

**Cost.** Such a migration can pass its limits, and one that truly does not fit fills the disk before it is rolled back.
