# O4: 0.5 did not refuse a file backup of a later level

**Found by** an independent test (model-run) of 0.6.

**How it showed.** Its `restore --check` passed, and its `restore` ended in an internal error, half done.

**Cause.** Runs got stripes at level 6, and the backup kept its format's number.

**Fix.** From level 7 on a file backup has format 5. Text backups keep format 4.

**What is left.** While an upgrade from 0.6 is held, file backups keep format 4, since 0.6 must be able to restore them. 0.5 misreads those, as it does 0.6's own.

**Test.** `RollingUpgradeIT.earlierReleasesRefuseABackupOfThisOnesFiles`.
