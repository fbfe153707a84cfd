# O5: a restored source replaced the rows of its backup

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A backup was taken just after `reset-source`. The restored source copied its origin again, over the 1,000 rows for which the restore was run.

**Cause.** The source's record kept `wasReset`, which is the leave to replace its tables' rows.

**Fix.** A restore takes that leave away, for both kinds of source. With rows and no position, the source stops until it is reset in the new cluster.

**Test.** `SinkTest.aResetThatWasUnderWayAtABackupGivesUpNoRestoredRow`.

**Cost.** None.
