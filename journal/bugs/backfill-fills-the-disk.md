# M6: a change that could not fit the disk was admitted

**How it showed.** On a disk of 700 MB a plan said "up to 1051MB", and was admitted with no flag. Its backfill filled the disk, a new generation began,
and so on without end. Once backfills [saved their ranges](backfill-starts-again.md) it got worse: 85 generations, a node's exit, and 83 s without a write.

**Cause.** With no limit set, the disk was judged by two fifths of the count, in the hope that the rows would compress.

**Fix.** It is judged by the count itself, which has what is spilled and what is saved.

**Test.** `KnownBudgetBugsTest.aChangeThatCannotFitTheDiskIsRefused`.

## The count was too low
Measured on the disk itself, the same change took 2,073 MB at its peak, where 561 MB were expected and the bound was 1,404 MB. Rows are spilled twice, uncompressed, and
are then saved twice. The count had half of each, and took every row to shrink to three fifths, which a long text does not.

**Fix.** `Footprint.peakBytes` has all four copies. `PackedSize` counts long texts whole unless they repeat, tries how well they compress, and counts integers by their range.

**Test.** `KnownBudgetBugsTest.thePeakHasWhatIsSpilledAndWhatIsSaved`.

**Cost.** More is refused on a tight disk. Integers in sequence still take several times less than is counted. The spill is judged but not reserved against writers, as
no checkpoint tells how much of it has been used.

## If the disk fills all the same
An estimate can be wrong, and somebody else can take the room. Such a backfill was retried without end, and each try stopped every view.

**Fix.** When a generation ends for lack of room, or a node has under 64 MB free and has saved more than that for a migration, `FullDisks` pauses all builds
for 10 s. If the migration then fails again, or the disk is still that full, it is rolled back and says why. Of several, the largest goes first. Without the pause, a
disk that somebody else had filled for half a second ended a migration. A failure is forgotten after a minute, if the build has got further. If the migration only
built views that are set aside, those fail and say why, and are tried again ever more seldom; the cluster would otherwise fill the disk again within seconds.
A disk that is full without the migration is waited for, as before, unless
the migration has to spill to it. A spill leaves the last 32 MB to the log, so that the node does not exit.

**Test.** `FullDiskTest`.

**Cost.** A migration that would have ended within a disk's last 64 MB may be rolled back. Writers wait up to 10 s longer for the room that a rollback frees.

## The way back from a rebuild
It cannot be rolled back in turn, and was retried every 10 s. Each try filled the disk, stopped writers and ended a generation.

**Fix.** `WayBackRetries` waits until the fullest node has 64 MB more free than at the last try, or than it has had since. Otherwise the pause doubles, up to 11 minutes.
While another migration has something to build, the pause stays at 10 s, as all builds share their epochs.

**Tests.** `FullDiskTest.untilThenItDoesNotFillTheDiskAgain` and the case after it.

**Cost.** If room is made on another node than the fullest, the views stay stopped until the pause is over. A new coordinator starts again at 10 s.

## It took the room of writers first
An `apply` without limits estimated 2.3M rows where 9.6M were due, and stopped writes for 26 s. We repeated it with eight rare keys of a self-join, which a small
sample misses: 1.2M rows were estimated and 10M were due. On a disk of 700 MB, writers got `53100` for 23 s.

**Cause.** Writers stop at 256 MB free, but a backfill went on to 32 MB. What it had saved then stayed through the pause and the second try.

**Fix.** A backfill's files stop at 384 MB, or 16 MB below what was free when it began, so that small edits still work on a full disk. `FullDisks` pauses builds at the same mark,
for nodes that only follow, and large merges leave it too. Admission and the reservation allow for the gap, so that writers cannot push an admitted change over the mark.
A better estimate would not do: any sample misses some key.

That alone still stopped writers for 2.9 s on one node and 8.1 s on three, with 386 MB free. The reservation fell only with checkpoints, so files that none held yet counted twice.
Nodes now report what their running backfills have written, from feature level 6, and `DiskReservations` takes that off. The longest wait was then 0.3 s on one node and 0.4 s on three.
`FullDisks` counts those files too: a small node that led no shard stopped writers for 10.4 s without that, and 0.4 s with it. It still fell to 255 MB free, as it takes what was already written.

**Tests.** `LeaderStateTest.aBackfillStopsWhileWritersStillHaveRoom`, `FullDiskTest.andBeforeItHasTakenTheRoomOfWriters` and the two cases after it.

**Cost.** A large change, or the way back from a rebuild, needs more free disk.

## K66: it was admitted on a small sample, however little disk there was
An independent test (model-run) listed it: the change above is still rolled back, though it was admitted.

**Cause.** Without limits, a change that was thought to take under 15 s got only a glance, and no store of over 250,000 rows had its keys counted.

**Fix.** If the bound on disk is over a tenth of what is free, the keys of joins that samples cannot bound are counted first, as under `--window`. A change that outgrows ten times its bound is still rolled back.
One rare key has been seen to take ten times the bound, so the gap is real. The count has not been seen to refuse a change on real processes.

**Test.** `LargeKeysTest.withoutLimitsALargeTablesKeysAreCountedOnlyIfTheDiskIsNear`.

**Cost.** Such a change waits for a scan of each side of its joins.
