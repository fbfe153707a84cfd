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
`ThreadLoopTest` holds that clock.

**Another.** On `parcels` at 20M rows the first build was timed on cold code, put at 46 to 67 s, and took 19. From that the cluster learnt a speed that was far too high,
so later changes were put at a fifth to a third of their time, and one passed its bound. Speed is now learnt from the counted steps alone, and timed expressions come on top.
`KnownBudgetBugsTest.theClustersSpeedIsNotLearntFromTimedExpressions` fails without that. The cost is estimates that err on the long side.

## Cold code
Neither of those mended the cause of both: a small estimate timed each batch once, in the interpreter. In a new process the first build of `parcels` was put at 63 s, against
38 s once warm and 34 s untimed, and the promise check's join at 2.7 s against 1.0 s. Under a share such an error is the pace. Now:
- Only calls that are computed row by row are timed. Every call is counted at 2 ns, which covers the kernels.
- Timing goes on for 30,000 rows, or a tenth of those in question, so that the code has been compiled, but for no more than 0.2 s of an estimate. It stops at once if there is nothing left to charge.
- A change that is mostly expressions teaches nothing. Learning from its counted steps alone took the time of the expressions for the cluster's slowness: after one whose
  expressions took 30 times the rest, the next such change would have been put at up to 30 times its time, and paced so.

The same two are now put at 45 s and 1.0 s in a new process. `ExpressionCostsTest` has each point, with clocks that play cold code. An estimate of a large change with many
such calls takes about 0.2 s longer. Expressions that really are costly still slow a change under a share, as they must.

One run each, with three nodes on four cores of a busy machine. Three changes of the promise check's graph at a share of 8% took 5.6, 12.8 and 3.3 s, against 6.9, 15.8 and 4.0 s at
`40f579d`, and its first build was put at 3.5 s, against 3.4 s there and 7.8 s before this fix. On `parcels` at 1.5M rows, 5 of 7 long migrations were within a factor of 2 and none passed a bound
(6 of 6 before this fix; 5 of 7 at `40f579d`, with 2M rows). In that run the warming up had no limit, and changes 05, 06 and 11 waited 4 to 12 s longer outside their migration, which is why it has one now.
On `larkspur` at 300,000 rows, with more writes than the cores could take, all 14 changes were admitted and none passed a bound, but four of six long ones took two to three times their estimate.
At 20M rows on 32 cores, [15 of 19 on `parcels`](../earlier-benchmarks.md#what-the-fixes-cost) were then within a factor of 2, against 14 of 20 at `40f579d`, and none passed a bound.

**A bug in that fix.** A slow cluster whose changes were all mostly expressions learnt nothing, and so would pass its bound every time. Such a migration, like a paced one,
now widens the doubt to 1.4 times what it took beyond its waits and a failover, over its estimated work. That is at most 30, and fades by a fifth with each later migration. The speed, and so the pace, stay as they are.
`ExpressionCostsTest.oneThatPassedItsBoundWidensTheNextBound` fails without it. The cost: after one that only waited for something else, the next few need wider windows. The first overrun remains.
With 48 shards on four busy cores, two such changes were put at 9.9 and 4.2 s and took 42.7 and 33.1 s. The second passed a bound of 31.1 s; by this rule, worked out from those figures, it gets 38 s.
With no overrun before it, that estimate still gets 31.2 s (`theFirstBoundCoversASlowClusterToo`, expected to fail). That too is worked out, and leaves out a new cluster's allowance for cold code.

## Upkeep of what is replaced
The rule on upkeep spared a change if any store that is written to went away. That was wrong both ways. A change that freed a mere `count(*)` could add anything. And the
command line retains the old version, so nothing went away unless an older one was still retained: by the model's figures for four saturated shards at 60,000 changes a second, parcels' 05, 06 and 11 would have been refused if applied alone.

`FreedUpkeep` now counts the freed state as if it were being added, by the same model and from the same samples, and without what is retained. The rule holds if the new
state takes over four times that. For the changes of `parcels` and `larkspur` the ratio is at most 1.4. If the freed state reads stores that were not sampled, the change is spared.
Tests: `KnownBudgetBugsTest.soIsOneThatAlsoFreesALittle` and `norBecauseTheOldStateIsRetainedForAWhile`.

**Two bugs in that fix.** The count threw if a store that stays was to read a new one, as when a join's index is widened. A change with a budget would have failed, and any other gone
unjudged. Random edits found it, in 3 of 32 chains. Stores that stay are now taken as they are live (`whatIsFreedIsCountedThoughAStoreThatStaysReadsANewOne`). And an aggregate that
was replaced in place freed no store, so it counted as a pure addition and could be refused (`norIsOneThatReplacesAnAggregateInPlace`).

What remains is a smaller difference (`norIfTheyReplaceOneOfTheirOwnKind`, expected to fail), and the time in which both versions are kept fresh (`writersAreNotHeldBackWhileBothVersionsAreFresh`, expected to fail). To refuse that
is to refuse those three changes. `--retain 0` ends it at the swap.

A new view that widens an index also frees the narrower one, so the whole change is judged as a replacement. Two views that are refused, as they would need 110% of the time, are admitted
together with such a third (`viewsThatLeaveNoRoomAreRefusedBesideOneThatWidensAnIndexToo`, expected to fail). No fix was tried.

## Two that are still open
**Removing a join of large tables is overestimated** (`ChangedJoinsTest.soIsItFromSamplesThatShareFewKeys`). Two small samples share too few keys to show how many rows have
no partner. We tried taking every key to have one, unless the counts of keys differ by a factor of 2. That passes the test, and puts 600 rows at 800 and not 17,000. But where a
fifth or two of the keys have no partner, it puts 10,000 to 17,000 rows at 750. That would pass budgets, so it was undone. It takes looking up the sampled keys on the other side.

**A held version passes `--max-disk`** (`KnownBudgetBugsTest.theDiskBoundCoversAVersionThatIsHeldForADay`). It grows for as long as a person waits, so no bound covers it.
Any length that admission assumed would refuse short holds and still miss long ones, and to end the hold at the limit would abandon it.
