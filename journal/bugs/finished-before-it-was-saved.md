# K38, T1: a backfill showed as finished before a checkpoint had it

**Found by** the promise check's `elections`, twice: (bw) and (bz) in [its journal](../promise-audit.md).

**How it showed.** The status showed a view's rows written, and the next backfill reading them, for up to 5 s. After a fault, 98,292 rows were read again.

**Cause.** `unsaved_work` came from the coordinator's memory, for however long checkpoints were held back. And `work` counted the rows of ranges that were open at a checkpoint.

**Fix.** Reports [come from the ledger](../progress-that-is-saved.md). `work`, and the command line's progress, have only what checkpoints hold. `unsaved_work` has the rows of ranges
that were open at the last checkpoint, and is empty once that is 2 s old. P6's judge has the rules of `3e0d3305` again, and blames the three doctored records that it had let pass.

**Cost.** Progress shows one or two seconds later. Below feature level 5, `work` still counts open ranges.

**Test.** `ResumeTest.aBackfillThatHasShownAsFinishedForSecondsIsNotDoneAgain` and `rowsOfARangeThatWasOpenAtACheckpointAreNotShownAsSaved`.
