# A cancelled rebuild showed no progress on its way back

**Found by** the promise check, in `pauses`.

**How it showed.** A rebuild with `--cpu-share 4%` was cancelled. For the 265 s of its rollback, `status` stood at the same count, so it looked hung. `history` lacked those rows too.

**Cause.** The report added up the fills of the migration's plan, while those of its restoration ran.

**Fix.** It adds those too, on the account of the first view that had stopped, as that plan names no views.

**Test.** `EveryStepTest.theWayBackFromACancelledRebuildIsCounted`.

**What is left.** In one run `seconds_left` rose from 48 to 59 s during a rollback, and stood there a few seconds before the end. That was not traced, and has no test.
