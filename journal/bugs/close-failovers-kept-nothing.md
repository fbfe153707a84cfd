# K39: failovers a few seconds apart cost a backfill all its progress

**Found by** the promise check: (bm) in [its journal](../promise-audit.md). 878,256 of 1.4M rows were read again.

**Cause.** A generation saved nothing until a range of 1 s and a checkpoint were over. Scans also ran on without limit while no checkpoint was recorded.

**Fix.** The first range lasts 0.5 s. Scans pause 0.25 s later until a checkpoint has it, and from then on whenever they are 10 s ahead of the last ([the options](../progress-that-is-saved.md)).

**Cost.** A migration that scans for over 0.75 s waits once for a checkpoint, less 0.25 s, and once more in each generation. Checkpoints of over 5 s slow scans.
A generation that is shorter than 0.5 s and a checkpoint still saves nothing.

**Test.** `ResumeTest.aBackfillKeepsSomeProgressThroughFailoversAFewSecondsApart` and `scansWaitForACheckpointThatIsTenSecondsLate`. `soItDoesIfOverloadedNodesTakeLongerToSave` shows what is left, and is expected to fail.
