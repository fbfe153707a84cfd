# `apply` hung in silence when the planner threw (V4)

**Found by** an independent test of views against PostgreSQL (model-run).

**How it showed.** A change widened a column in a join's formula, and also had state to build. `apply` never ended, and no log said why.

**Causes.**
- The plan was right, and its validation wrong. Both versions' keys read the column from one source, and `LookupCoverage` gave both the source's type before it compared them with their referrers'.
- A gateway takes any failure but a `SqlException` for a lost coordinator, and asks again.

**Fix.** Each key keeps its own type. If planning throws, `FallbackPlanner` logs it and plans without shortcuts, then with the reached views built anew, as written, and with plain joins. If all fail it refuses with the cause.

`Faults` lists the failures that may pass, and only those are tried again:

| Where | Any other failure |
|---|---|
| Every command | Is logged, and reaches the user as `XX000` |
| A queued migration | Refuses it. Any `SqlException` used to keep it queued |
| A check on real keys | Rolls the migration back after five tries, unless it is a limit. It used to pass as undecided |
| A step that the coordinator decides again, the estimate of a rebuild, ten missed ticks | Is logged as a warning |

**Tests.** `WidenedJoinKeysTest`, `FallbackPlannerTest`, `AdministrationTest`. The last three rows were found by reading, and have no test. **Cost.** None.
