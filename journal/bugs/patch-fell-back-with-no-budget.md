# A patch that turned into a bulk build was held to no budget (K45, T10)

**Found by** the developers. An independent review of the tests (model-run) found that its neighbour's test had been deleted.

**How it showed.** A patch was admitted under a window that only it could keep. One key was too much for a node, and the migration built the views anew, under a new and larger bound.

**Cause.** Admission judged the first plan alone, and the second could not be refused any more.

**Fix.** Under a window or a size, admission also plans and estimates the build. The bound on time is the sum of both with one failover, and those on size are the larger.
If only the build fits, it is taken at once. A migration that falls back keeps the bounds that it was admitted with.

| Which patches to charge | Verdict |
|---|---|
| All | A `window` in `shunt.toml` would bar every quick edit of a large graph |
| Those whose samples show a large key | The bug is the key that they do not show |
| Those that reach a join, a ranking or a window | Chosen. By our reading of the operators, only those hold a key's whole change at once. A patch of groups takes a row at a time |

**What is left.** Any patch still falls back as a last resort, as after nodes have died twice in it. One that was not charged is then called late. `OverrunTest.soMustTheWindowOfAPatchOfGroupsAlone` is marked.

**Cost.** A second plan and survey at admission. A quick patch below a join is refused if its window could not hold the build.

**Tests.** In `OverrunTest`: `aWindowMustHoldThePatchAndTheBuildThatMayFollowIt`, `oneThatHoldsOnlyTheBuildGetsThatAtOnce`, which succeeds the deleted test, and
`aPatchThatIsBuiltInBulkKeepsToItsBudget`, which shows only that the bounds are kept.
