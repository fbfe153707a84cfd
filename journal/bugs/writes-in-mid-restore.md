# O1: a restore that was run again undid acknowledged writes

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `restore` was killed, the cluster took a new table and some writes, and `restore` was run again. It dropped the table and loaded the old rows over the new, with exit 0.

**Cause.** Only the command knew what its marker table means. The cluster took anybody's writes and migrations meanwhile.

**Fix.** While the marker is live the coordinator refuses every write that does not pass the restore's gate (`RestoredTables`). It refuses every edit but the restore's own that leaves
a marker or a gate in the graph, so a `revert` cannot bring the gate back either. Dropping both gives the restore up, and a further run is then refused.
A second run also refuses a source that was declared before the views were restored.
While the marker is live, the ledger remembers the users and roles that are dropped, and a second run leaves those out and says so. To refuse the drop would have kept a leaked login alive.

The first fix knew the two tables by their prefixes, so a user's own `shunt_loading_docks` stopped every migration. `RestoreTable` now goes by the whole definition.

**Across an upgrade (R6).** Rows that were written in mid-restore under `b213ac10` cannot be told from the backup's, and a second run overwrote them. A marker now has a column `fenced`, and one without it
is not resumed. That also refuses those of `f18330ba`, which look the same. It replaced a check for definitions that the backup lacks. `BackupIT.aRestoreThatAnEarlierReleaseBeganIsNotResumed` tests it.

**What is left.** At feature level 4 a second run still creates a dropped user again.

**Test.** `BackupIT.aClusterInMidRestoreTakesNoWriteAndNoEditButTheOneThatEndsIt`, `aRestoreThatIsRunAgainBringsNoDroppedUserOrRoleBack` and `tablesThatAreOnlyNamedLikeThoseOfARestoreAreOrdinary`.

**Cost.** A cluster that is in use with a restore's marker takes no writes after the upgrade, until that is dropped. The list of users has one more field at level 5.
