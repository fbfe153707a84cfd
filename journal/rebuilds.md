# A rebuild stops stores at a logged point, and is undone by filling them again

**Problem.** A rebuild lets views go stale to save their upkeep. But a view here has no copy of its own: it is computed on
read from stores that fresh views may share. And replay uses only the newest dataflow, which would stop the stores at
whichever checkpoint it started from.

**What stops.** A pass over the finished green plan takes the inputs from each store that only the frozen views need. A
store that they read and that must stay fresh is forked, and the fork is never fed. The engine did not change. Base
tables cannot be forked, so a view that is computed on read from one stays green.

**A wrong guess.** We expected that pass to be enough. On Larkspur's change 13 it took the transition from 290 inputs only
to 286, against 280 when nothing runs. The planner had patched `account_balances`, and a patch retracts the old rows, so
the old ledger had to stay fresh for it. The change is now planned a second time with no patches below the rebuilt views,
which gives 280. These are counts of inputs; the time saved was not measured.

**A trap.** Lookups [trace a key](lookups-in-join-views.md) through an index's inputs, trusting that both stand at one point.
For a frozen view they do not, and rows would be missed, so its lookups are not traced. Reading the code found this; the
rebuild tests read only whole views. `KeyTracerTest` now holds it.

**Where it stops** (reasoned).

1. At whichever epoch the shards first meet the dataflow, made known with the next checkpoint. Reads between the two would
   have seen later rows, so the view would go back in time, or all publications would have to wait.
2. At the end of the log when the migration is journalled. No read can have passed that. The ledger ends an epoch there,
   and hands out the live dataflow for the writes before it, in a replay too.

We chose the second. It is the one exception to [replay under the newest dataflow](declarative-dataflow.md). With the split
taken out, 71 of the simulation's 391 every-step cases and 40 of its 300 random seeds failed.

**A gap in it**, found when `RebuildIT` failed once. A replay reaches the freeze under the live dataflow. If the frontier stood
exactly there, that epoch was published, and for a moment the views no longer said that they were catching up. Their rows
were right for that point. Such an epoch is now passed over; `RareRacesTest` stages it, and failed before.

**The way back** (reasoned; only the second was built).

1. Keep the inputs' consolidated changes in a store, and drain it on a roll-back, as the starting design had it. Its cost
   follows the writes that were missed. But every rebuild would pay for that store, in upkeep like that which it set out to
   save, and in disk that grows with time. It needs negative counts, which indexes and extremes cannot hold, and a join of a
   stopped store with a fresh one needs the fresh side as it was, too.
2. Give each stopped store a successor with the same inputs, fill those, and swap. This is an ordinary migration, so its
   checkpoints, failovers and clean-up are those that were tested already. It is planned with the rebuild and journalled
   with it, so a roll-back cannot fail to plan.

The price of the second is that a cancel takes as long as a rebuild, however early it comes, and that the journalled plan
doubles (174 to 342 KB compressed, for Larkspur's change 13). We expect roll-backs to be rare, and stale
reads have been accepted anyway.
