# A cancelled rebuild showed no progress on its way back

**Found by** the promise check, in `pauses`.

**How it showed.** A rebuild with `--cpu-share 4%` was cancelled. For the 265 s of its rollback, `status` stood at the same count, so it looked hung. `history` lacked those rows too.

**Cause.** The report added up the fills of the migration's plan, while those of its restoration ran.

**Fix.** It adds those too, on the account of the first view that had stopped, as that plan names no views.

**Test.** `EveryStepTest.theWayBackFromACancelledRebuildIsCounted`.

## `seconds_left` rose until the end
**How it showed.** In the same check it rose from 48 to 59 s during a rollback. Staged with `--cpu-share 1%` and as many groups as rows, it rose from 10 to 13 s, on the way there too.

**Cause.** `Countdown` took a written row for three times the work of a scanned one. But a share holds back the scans, which then take nearly all the time, and rows count as written only after them.
So at the end of the scans it took a quarter to be done, and the migration to be far slower than estimated.

**Fix.** With a share, the part done is that of the rows to be read. The time can still rise if the work really is slower than estimated, or has more rows.

**Test.** `CountdownTest.theTimeLeftFallsWithScansThatAreHeldBackThoughNoRowIsWrittenYet`.
