# P2, P46: a suspended restore woke up, and dropped the tables that had been made since

**Found by** a tester of the operator's tools.

**How it showed.** `shunt restore` was stopped with `SIGSTOP` while it filled the views. It was run again, and the cluster went into use: a new table with rows, a new column,
a dropped user. The first process then went on, dropped the table and the column, brought the user back, and exited with 0.

**Cause.** It looked for its marker once, at the start. Each later step sent the whole graph, with leave to lose data.

**Fix.** `RestoreFence`. Each run has a marker with a text of its own, and its first migration replaces that of the run before. A migration's token names the marker that
must be live, or says that the graph must be empty. The coordinator checks that on the version from which the migration begins, also at its turn in the queue.
Before each user, and before the sources, the command itself checks that its marker is still there.

**Tests.** `BackupIT.aSuspendedRestoreChangesNothingOnceAnotherRunHasFinished` and `aRestoreThatWasTakenOverCannotEndTheOtherRun`.

**Cost.** No format changes, but the token's text now has a meaning. A `restore` of an earlier build, or into a cluster of one, is not fenced.
