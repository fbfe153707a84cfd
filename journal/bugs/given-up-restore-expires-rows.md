# O3: a restore that was given up let its rows expire

**Found by** an independent test (model-run).

**How it showed.** `restore` was killed after the rows were loaded, and the graph was applied without the marker, as the message advises. The rows went within two seconds, and the frontiers were lost.

**Cause.** Only the restore's last step but one logged the pause and the frontiers.

**Fix.** The marker table keeps the backup's frontiers, as the default of a column. The swap that drops it logs them, with the pause, unless the restore has. They cannot be logged first, as a backup has rows that are behind them.

**Test.** `RetentionIT.aRestoreThatIsGivenUpOrRenamedKeepsItsPauseAndItsFrontier`.

**Cost.** None. A restore that 0.6 began is paused too, but has no frontiers.
