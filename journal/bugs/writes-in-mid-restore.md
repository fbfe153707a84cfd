# O1: a restore that was run again undid acknowledged writes

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `restore` was killed, the cluster took a new table and some writes, and `restore` was run again. It dropped the table and loaded the old rows over the new, with exit 0.

**Cause.** Only the command knew what its marker table means. The cluster took anybody's writes and migrations meanwhile.

**Fix.** While the marker is live the coordinator refuses every write that does not pass the restore's gate (`RestoredTables`). It refuses every edit but the restore's own that leaves
a marker or a gate in the graph, so a `revert` cannot bring the gate back either. Dropping both gives the restore up, and a further run is then refused.
A second run also refuses a graph with definitions that the backup lacks, and a source that was declared before the views were restored.

**What is left.** Rows that were written in mid-restore under `b213ac10` cannot be told from the backup's. A restored user who is dropped before the restore ends is created again by the next run.

**Test.** `BackupIT.aClusterInMidRestoreTakesNoWriteAndNoEditButTheOneThatEndsIt`.

**Cost.** A cluster that is in use with a `shunt_restoring_...` table takes no writes after the upgrade, until that is dropped. The two prefixes are reserved.
