# K8 (a): an admitted change passed its window, or held writers back

## How it showed
- A rebuild with three NUMERIC `power`s over 2M rows was bounded at 11 s, and stopped its view for 69 s.
- A rebuild that was cancelled, or met a failing row, kept its views stopped for as long again as the old ones took to build, whatever the window.
- A change was admitted though its own estimate had the cluster busy 175% of the time afterwards.

## The cause
`Steps` had no cost for an expression. Nothing estimated the way back. Upkeep was judged as if the added state had the cluster to itself.

## The fix
- `ExpressionTimer` runs each scan's filters and columns on the sampled rows, with the compiler that a backfill uses, so a shared call counts once. So it does
  a join's sides and condition, and a ranking's order. Each batch's shortest time counts, as cold code and pauses only add. What passes the
  allowance for simple expressions becomes steps, for the backfill and for upkeep. The clock is the event loop's, so the simulation stays repeatable.
- A rebuild's restoration is estimated like any plan. It can fail at its very end, so the window must hold both ways, and one failover.
- A change that only adds state is refused if the present load and the added upkeep do not fit together. Nobody asked for this limit, so both are taken at their
  most hopeful: twice the speed, no cost for an epoch's first 0.1 s, and a quarter of the time free however busy the cluster is.

## Tests
`KnownBudgetBugsTest`: `aCostlyExpression...`, `soIsOneThatFiltersJoinsOrSorts`, `aRebuildWhoseWayBack...`, `theWayBackIs...`, `aChangeThatLeavesTooLittle...` and `aChangeThatReplacesState...`.

## Cost
Timing adds one pass over the samples to an estimate, and then up to 0.5% of the time in question: 0.25 s for a scan, and about 2 s in all.
A rebuild is estimated twice, and needs a window of about twice its old one. No format changes.

## What remains
A cost that only rare rows have is missed with them. While a migration runs, both versions are kept fresh and its backfills keep a floor, so on a
cluster with no room to spare writers still slow down. To refuse that would leave such a cluster no way to change.

We first applied the rule on upkeep to every change, less the rows that it frees. On a saturated cluster of four cores, parcels' 05 and 11 then came to 0.86 and 0.91,
and more cores would have had them refused. Their estimates had the cluster busy 145% and 173% of the time, yet writers got 4,600 of 5,000 changes a second.

**A bug in the fix.** On a machine with four times more work than cores, one change was put at 513 s where its like took 8 to 74 s, and under `--cpu-share` the estimate sets
the pace. The likely cause is that expressions were timed by the wall clock, so that one wait for a core passed for their cost. They are now timed by the thread's processor time.
`ThreadLoopTest` holds that clock; no test shows the overestimate. A change under a share is still slower than before the timing, as its expressions now count against the share.

**Another.** On `parcels` at 20M rows the first build was timed on cold code, put at 46 to 67 s, and took 19. From that the cluster learnt a speed that was far too high,
so later changes were put at a fifth to a third of their time, and one passed its bound. Speed is now learnt from the counted steps alone, and timed expressions come on top.
`KnownBudgetBugsTest.theClustersSpeedIsNotLearntFromTimedExpressions` fails without that. The cost is estimates that err on the long side.
