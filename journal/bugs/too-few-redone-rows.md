# K40, A12: `history` counted too few redone rows

**Found by** an independent test (model-run). In `ResumeTest` it counted 8 of 139 rows, and none after three failovers in a row.

**Cause.** The scans' positions died with the coordinator. The count of redone rows was recorded with checkpoints, so the next failover lost that too.

**Fix.** Both [go into the log](../progress-that-is-saved.md) after each epoch, in an entry of their own, as a large load holds publications back.

**Cost.** One small log entry for each epoch in which a migration reads rows, for which a checkpoint waits. It needs feature level 5.

**Left.** Rows that were read after the last logged epoch, about a second's at most, count neither as read nor as redone. A node that has died cannot report them.

**Test.** `ResumeTest.historyCountsTheRowsThatWereReadAgainAfterTheCoordinatorDied` and `historyCountsARowEachTimeThatItIsReadAgain`.
