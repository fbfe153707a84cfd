# O5: a restored source replaced the rows of its backup

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A backup was taken just after `reset-source`. The restored source copied its origin again, over the 1,000 rows for which the restore was run.

**Cause.** The source's record kept `wasReset`, which is the leave to replace its tables' rows. A moment later a PostgreSQL source has turned that into a position, which claims its tables and needs no earlier slot.

**Fix.** A restore takes that leave away, for both kinds of source, and that claim too unless the slot was kept. With rows and no position, the source stops until it is reset in the new cluster.

**Tests.** `KeptSlotsTest`, `SinkTest.aResetThatWasUnderWayAtABackupGivesUpNoRestoredRow`.

**Cost.** None.
