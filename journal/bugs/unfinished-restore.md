# P2, P56: a revert reopened a finished restore, and half a restore could be backed up

**Found by** a tester of the operator's tools.

**How it showed.**
- A plain `shunt revert` on a restored cluster made the table `shunt_restoring_...` again. The same `restore`, which is otherwise refused, then dropped the views and loaded the backup's rows over newer ones.
- `backup` of a cluster whose restore had been interrupted exited with 0. The backup lacked rows, and all views, users and sources.

**Cause.** That table is the only sign that a restore is unfinished, and only `restore` knew of it. Dropping it is the restore's last migration, so that is what a revert undid.

**Fix.** `Reversals` refuses a revert that would make or change such a table, with or without a number, also from the console. `BackupRun` refuses a point that has one, with exit 3.
The coordinator still lets an `apply` make it, as the restore of `40f579d` cannot be told from one.

**Tests.** `BackupIT.aRevertDoesNotLetARestoreLoadOverAClusterInUse` and `aClusterIsNotBackedUpUntilItsRestoreHasEnded`.

**Cost.** A cluster that is in use with such a table left in it has no backup until the table is dropped. The refusal says so.
