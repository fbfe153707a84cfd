# A heavy write held up all views and writers for over 10 s before its view was set aside

**How it showed.** In the scenario `heavy` of the [promise check](../promise-audit.md), item (t), two to four generations were abandoned for one `INSERT`.
Each took 2.4 to 5.4 s on cores of its own, and nothing was published meanwhile.

**Causes.**
- A join made the pairs of a hot key one by one until they passed the limit, though it could have multiplied two numbers.
- The parts of a failed epoch began at the checkpoint, so up to 5 s of innocent writes were replayed a transaction at a time.
- Beside a migration, the first failure only shrank its pieces, and later parts had pieces again.

**Fix.** `KeyDelta` counts the pairs of a key with many changes beforehand, and fails at once if they are certain to pass the limit. One key may have
24 million, however many cores the node has. `Splits` divides only the epoch that failed, what was published is replayed whole, and no migration works
inside a split. The number of generations is two, or three if a migration alters the store, but each is short.

**Tests.** `NodeLimitTest.aKeyWithTooManyPairsIsStoppedBeforeTheyAreMade` and the case after it, and `SplitsTest`.
With the same seed, the longest lag in `heavy` fell from 13.3 s to 3.9 s, and every promise held. Both were single runs on five cores of a busy machine.

**Cost.** The partners of a key with 32 or more changes are gone through once more. On a large node, a write with over 24 million pairs of one key now
sets its view aside, where it held up all views until it was done.

**Still open.** Work that cannot be counted beforehand, such as one row with millions of partners, still runs up to the limit twice.

## Many costly views (K6's remainder)
**How it showed.** Each view has its own allowance of time. With 60 views that each hash 10 kB for a row, one `COPY` of 24,000 rows left an unrelated table 31.3 s behind, and nothing was set aside.

**Fix.** The readers of one store take its changes in turn, a batch at a time. So the first batches show what all will take, and who takes it. Once a pass has used 2 s,
`PassForecast` fails the epoch if it would take over 7 s, judged by the quickest of the last three batches. All the costly readers are blamed at once, and the cheap ones are spared.
A pass that would have left the other views fresh is let finish.

**Test.** `PassForecastTest`. In the case above the lag was 10.5 s, on four busy cores that all three nodes shared, so that each of the two tries took 3.5 s. The 60 views were back a minute later. Both were single runs.

**Cost.** Views that would have taken 7 to 10 s are set aside too. The first batch of a pass is smaller. No format changes.

**Two bugs in the fix.** Costly rows often lie together, so 600 of them at the start of 20,000 had ten views set aside for a pass of 3 s. The last batch before a verdict is now drawn evenly from all the rows that
are left. And time was sampled every 2 ms, so among many readers a cheap one could be charged with a neighbour's turn, and blamed. Once a pass is costly, each turn is now timed by itself.
`PassForecastTest` has a case for each. They cost one more batch before the verdict, and two readings of the processor's clock for each turn of a costly pass.

## One transaction and all its views (K26)
**Cause.** The limit above is in processor time, so it is reached late on too few cores. And views that read different stores, or a join, run one after another, each with its own allowance.

**The first attempt** was a limit on their sum: 8 s for all of a transaction's stores on one shard. The test passes with it, but a real node gets worse. With a chain of 30 views that each hash 10 kB
for a row, one transaction of 18,000 rows left another table 14.4 s behind at `b213ac10`, in one run. With the limit it was 18.8 s in two runs, and all 30 views were set aside,
as the epoch ran into it twice before that was decided. So it was not kept.

**Fix.** From feature level 5, an epoch with an [untried transaction](../lag-window.md) has an allowance: 7 s of processor time on a shard, or 9.8 s by the clock once the node has computed for 2 s.
- An epoch that has used it up is not tried again in parts. The stores that took the time are set aside at once.
- Only stores that have run can be blamed. So the next try gets a quarter of the time, after which all views of the transaction's tables are set aside.
- The epoch before ends just ahead of the transaction, and the answers to later writes wait for up to 4.5 s.

Other epochs have no allowance. If they are slow, the machines are, and a rebuild would only add to their work. The chain now leaves the other table 6.1 s behind its acknowledgements, where it was 18.3 s.

**Tests.** `NodeLimitTest.aTransactionIsStoppedBeforeAllItsViewsTogetherHaveTakenTenSeconds`, `DeadlineTest` and `AllowanceTest`.

**Cost.** Views that would have finished a little later are set aside and built again, and after a second try the cheap views of that table too. One optional field.

### A transaction that is no larger than earlier ones, but costs far more
It counted as tried, so it was answered at once and had no allowance. On three real nodes, 8,000 costly rows after cheap ones left another table 35.9 and 37.6 s behind.

To call every transaction of over 1,000 rows untried would give each an epoch of its own, and a bulk writer one commit for each epoch. So only the first after a rest is, as in TCP's slow start after an idle time.
A rest is a second, or ten times the last one's lag, so the wait is about a tenth of its writer's time at most. The same run now answers the costly transaction after 4.5 s, sets its views aside, and shows the other table's row 1.2 s after its answer.

**Cost.** A `COPY` of 3,000 rows every 3 s is answered in 48 ms, where it took 7 to 12. Back to back, 768 went through in 10 s, and 738 and 1,374 without the rule. All were single runs on a crowded machine.
On overloaded cores, such a transaction's views are now set aside if its epoch takes 9.8 s.

**Tests.** `SlowedWritersTest.andThoughRowsCostFarMoreThanTheirTablesEarlierOnes` and `LagWindowTest`.

**Still open.** One that follows a cheap one without a rest has no allowance (`SlowedWritersTest.evenIfThoseCameJustBefore`), nor has one of up to 1,000 rows.
And two tries are too many on too few cores: 60 views side by side, on two cores for three nodes, left the other table 12.1 s behind, where it was over 30 s.
