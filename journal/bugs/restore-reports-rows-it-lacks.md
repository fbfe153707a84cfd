# N-R1: a restore reported rows that it never loaded

**Found by** an independent test of the fixes of storage (model-run).

**How it showed.** A restore was killed, and somebody gave it up by applying the same graph. Run again meanwhile, it printed `Restored 1,000,000 rows` and exited with 0. The table had 262,709.

**Cause.** It took any migration that removed its marker for the earlier run's last step.

**Fix.** The token of a run's last migration follows from its marker, and only an admin can send it. The second run asks for that token, and exits with 3 unless its migration is done.
To count the rows was tried first. That passed a restore without its users and sources, and failed a finished one to which a source had added rows.

**Tests.** `BackupIT.aRestoreThatIsGivenUpAsItIsRunAgainReportsNoSuccess` and `aRestoreThatIsRunAgainDuringItsLastStepSucceeds`.

**Cost.** A run that overlaps the last step of an earlier release's run exits with 3, though all is there.
