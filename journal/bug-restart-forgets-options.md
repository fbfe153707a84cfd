# K12: a migration that began again forgot what it was asked for with

**How it showed.** After a heavy write, a `--full-refresh` was planned as a patch of the very state that its author did not trust.
`--max-disk` and `--max-memory` were not looked at again, though the write had made the work larger.

**Cause.** The journal kept a running migration's plan, but not its options, so `QueuedMigration.restarting` made some up.

**Fix.** `Migration.options` keeps them. One that began at feature level 1 has none, and begins again as a full refresh, which is right either way.
The limits on disk and memory are judged again while the migration has no state, so a rollback loses nothing. They are waived if it builds
a view that is set aside, as the cluster would have to. The window is not judged again: a rollback would not give the time back.

**Tests.** `RestartsTest.aFullRefreshReusesNothingWhenItBeginsAgain`, and `SetAsideRebuildsTest.aMigrationDoesNotBeginAgainBeyondItsLimitOnDisk`.

**Cost.** One field at level 2. A write can now end a migration that has such a limit, and that migration waits for a large load before it begins again.
