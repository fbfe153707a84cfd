# O5, R3: SQL that the older release cannot read got through an upgrade

**Found by** independent tests (model-run) of 0.6.

| | How it showed | Cause | Fix |
|---|---|---|---|
| O5 | Under a hold, `jsonb_build_array()` was accepted. Back on 0.5, `verify` and `rebuild` failed for the whole graph | New functions were looked for in the plan, where constants are folded | The edited text is bound once more, and every function that is used on the way counts (`UsedFunctions`) |
| R3 | A coordinator of 0.5 took a split for a new, empty table. With `--allow-data-loss` for another column, the moved values were dropped | To 0.5 the comment is prose | The command line refuses a new move below level 6 (`OlderCoordinator`) |

**What is left.** A command line of 0.5 or 0.6 can still send a split to a coordinator of 0.5.

**Tests.** `RollingUpgradeIT.whatTheOldNodesWouldMisreadIsRefusedUntilTheUpgradeHasFinished` and `aSplitIsNotSentToACoordinatorThatWouldLeaveItsValuesBehind`.

**Cost.** During an upgrade each edit binds the graph a second time.
