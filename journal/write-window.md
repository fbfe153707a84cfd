# One write window, in measured work

**Problem.** On forty machines writers fell to 1% of their rate while over half the cores were idle, and [the simulation](forty-machines-in-simulation.md) gave 4%. Three controls each guessed from the clock what rows
cost. Slow barriers made rows seem dear, so fewer were let in, which did not shorten the barriers. The [lag window](lag-window.md) also began again at each swap and with each coordinator.

## The design
- **Workers measure.** `TaskTimes` counts the time in which any task of the epoch runs, and the part of that which was on a processor. An epoch's work is the processor time of one of its [busier nodes](#on-forty-real-machines), or half its busy time if that is more.
  The window leaves room for cores that are four times slower, so a node that is merely crowded by a backfill uses up that room before it slows anybody. A replay has no backfill beside it.
- **`FixedWork`** takes out the part that [does not depend on the rows](#work-that-does-not-depend-on-the-rows). A replay counts it once.
- **They also tell while an epoch runs,** with each probe. So rows that have become costly stop writers within a second, and a slow barrier never does. The clock cannot tell the two apart until the epoch has ended.
- **`RowPrices`** turns that into seconds for a row of each table. Each recorded checkpoint carries the prices to all voters, and so to the next coordinator. They outlive a swap for traffic that goes on through it.
  A table that rested starts again with 5,000 rows, or a load from before the views would vouch for the next one.
- **`WindowFill`** has two limits on the same contents: a second of work for the next epoch, and 1.1 s for all that a failover would replay. Both are 1.7 times as large from a generation's end until the next has recorded a checkpoint.
- **What stays outside the prices.** An untried transaction gets an epoch of its own, as before. And if nothing shows for 4.5 s, answers wait, whatever the cause. Time beyond 4 s in one epoch counts as work, as a slow link may be the cause.
- **At feature level 5** the work is guessed: an epoch's time, less 50 ms for each of up to ten nodes. It raises a price only if two epochs in a row are over a second.
- **A `DELETE` counts from the opened checkpoint** and the log's later writes, so in a failover it waits for the shards to open and not for their replay. Every transaction of the benchmark has one.
  It still waits for the replay if a load is among those writes.

## Options
| Option | |
|---|---|
| Price by busy time alone | A backfill or a neighbour that halves a node's speed would halve the window, on top of the room for just that. Not built |
| A window that shrinks by the measured barriers | It is the old spiral again, with a floor. Not built |
| Measure only at an epoch's end | An earlier attempt. It let in [4 s of writes](bugs/test-of-speed-steps.md) when rows turned costly, where the test allows 3.1 |
| A price rises only after two dear epochs | Prices then lie below the mean, and a failover on four times slower cores took 10.6 s. Now they rise at once, and fall gradually |
| The rows that memory allows in an epoch set a least price | Work then seemed owed where there was none. Memory now limits only the epochs |
| A replay of 1.2 s, as before | 10.1 s in `FailoverAtFullRateTest`. The old control passed because its price could not fall below 10 ms there, where rows cost 9 |
| 1.8 times that in a recovery | The writes that it let in took 10.25 s |
| The replay ends at the log's end when the generation starts | Writes from before the fault then waited for those that the recovery had let in: 12.3 s. It now ends, at the latest, where the log was when the last generation ended |
| All of an epoch's time counts as work at level 5 | Safe, but twelve simulated machines gave writers 1% of their rate |
| Workers report to a coordinator of their own release, even at level 5 | It would be exact in a held upgrade, but sends what that level may not have. Not built |
| An epoch is stalled from 4 s | Seed 2 of twelve machines had 92% in its worst 10 s, and 97% with 4.5 s |
| Each generation starts with an empty epoch, for `DELETE`s to read | It would add one round of barriers to every failover. Not built |

## What it gained
**In the simulation,** one run for each row, before followers scanned pieces of backfills or just after. Rate, lowest in 10 s, and worst lag.

| | `f18330ba` | The window |
|---|---|---|
| 16 nodes, as in `FortyMachinesTest` | 79%, 4%, 5.3 s | 100%, 99.9%, 5.5 s |
| 12 nodes, seed 2 | 92%, 30%, 5.5 s | 100%, 97%, 6.2 s |
| 12 nodes, seed 3 | 17%, 2%, 6.5 s | 100%, 89%, 7.2 s |
| 12 nodes at level 5, seeds 1 and 2 | 96%, 11%; 92%, 30% | 93%, 52%; 88%, 29% |

**The lag misses its 5 s.** A write waits for the running epoch and for its own, and in the worst pair those took 2.99 and 2.54 s, of which the rows were 0.55. Holding writers could not mend that, and only pipelined epochs or quicker barriers would.
Seed 3's worst 10 s probably come from a handover whose first epoch took 4.3 s.

**On a machine of 32 cores,** `parcels` with 20M rows and 60,000 changes a second on five nodes, three runs of each in turn. The candidate has the window, [compression on arrival](compressing-once.md), the `DELETE`'s count and some timers.
The host was busy in some runs, which its column shows.

| | Host's wait, s | Acknowledgement p99 in changes, ms | Lowest in 10 s | Lag p99, ms | All changes, s |
|---|--:|--:|--:|--:|--:|
| `454d0409` | 243, 9, 150 | 574, 272, 369 | 56,063, 57,938, 57,413 | 2,042, 1,413, 1,792 | 27.0, 19.9, 24.3 |
| Candidate | 66, 102, 7 | 234, 190, 233 | 58,500, 58,238, 58,163 | 1,632, 1,389, 1,306 | 21.9, 19.8, 18.5 |

The two quiet runs are the fair pair: 272 against 233 ms, and 19.9 against 18.5 s.

**The p99 misses its 80 ms, and our guess at the cause was wrong.** We had put it down to the lag window's reset. The timers showed that no write waited for the new window, or had its answer withheld, in any change. What they did show, in a run's 20 s of changes:

| | Times | Sum, s | Longest, ms |
|---|--:|--:|--:|
| Young collections of over 15 ms, on the five nodes | 113-122 | 3.8-4.7 | 79-94 |
| Applying the release of a retained version, on all voters | 9-10 | 0.7 | 126-152 |
| Applying a migration's beginning, on all voters | 60 | 0.8-0.9 | 50-80 |
| Encoding that on the coordinator's thread | | 0.1 | |

So some node is paused for a sixth of the time, and a transaction with a `DELETE` needs every node. The next things to try are a pause goal during backfills, less garbage in them, and pruning a version before its release is logged. None was tried.

**In failovers,** on three nodes with a core each, beside other work. One run each, which also has the earlier elections and the warm return.

| Longest gap in acknowledgements, s | Before | Now |
|---|--:|--:|
| The coordinator dies, at 70% of the most that the nodes hold | 3.6-8.9 | 1.0 |
| A worker dies, at about 5,000 changes a second with `DELETE`s | 1.1-2.9, at 70% | 0.4, 0.4 |
| It returns, at that rate | 2.6-6.9, at 70% | 0.2, four times |

The second run checked the count of some 8,000 `DELETE`s against its own record, through four kills, and all were right. Two runs had a split vote, and a gap of 5.8 and 6.3 s; that has been mended since.
A worker's return at 70% still gave gaps of 2.6 and 3.2 s. The like came every few seconds outside the handover too, with idle shards, so we put them down to the client.

## On forty real machines
At `49354715`, with the window, writers got 80% of their rate during the changes, and 18% in the worst 10 s. The reason shown was `long_replay`. One machine lost 45% of its time to neighbours, and led a ranking's hot partitions,
whose cost hardly depends on the rows. It was busy many times as long as the median node, and so set the prices. The room for four times slower cores was thus asked of a node that was slow already. The simulation had no such node.

Now only the node at the upper quartile gets that room, and the busiest gets 2.5 times. `OneBusyNodeTest` has one such node among six. The replay also ends first where the unfinished epoch did, so that the oldest writes do not wait for younger ones.

| Room for the busiest | Rate if it is busy for 0.8 s an epoch; for 1.1 s, with stolen time not counted and counted as its own | Worst lag of ten runs if it is saturated by rows, and another node freezes, s |
|---|---|--:|
| As before | 100% and 58%; 76% and 33% | 6.6, with stolen time counted |
| 2 | 100%; 76% | 9.0, and 8.2 with the replay in two parts |
| **2.5** | **100%; 98%** | 11.0, and **9.6** |
| 3 | 100%; 98% | 11.8, and 10.2 |

## Work that does not depend on the rows
On real machines, the busiest node took 0.4 to 0.8 s for an epoch of 3,000 rows, and 1.2 to 1.8 for one of 55,000. A full window made the next epoch small, that made rows seem ten times dearer, and so the window was full again.
Epochs of 66,000 and 3,000 rows took turns. After a first build the same held writers for 20 s, and left them 31 s behind their schedule.

`WindowBesideARobbedNodeTest` has such a node, whose work varies by a third either way. These are the shares of the rate in the first 20 s and in the next 100, as means of 20 seeds. A share over 100% is writers catching up.

| Its work in an epoch: fixed, and for a second's rows | 0.3 and 0.15 s | 0.4 and 0.1 | 0.5 and 0.05 | 0 and 0.4, which must be held |
|---|--:|--:|--:|--:|
| All of it is the rows' price | 56%, 81% | 34%, 74% | 15%, 64% | 85%, 83% |
| A small epoch is expected to cost the cube root of its share of a large one | 59%, 108% | 31%, 113% | 14%, 110% | 86%, 85% |
| The intercept of a line through 16 epochs, less one standard error | 95%, 101% | 87%, 102% | 78%, 104% | 85%, 83% |
| **Less two (`FixedWork`)** | **89%, 101%** | **80%, 103%** | **69%, 106%** | **85%, 83%** |
| That, and it fades by 3% an epoch at most | 90%, 102% | 81%, 103% | 69%, 106% | 85%, 83% |

The second row needs an earlier large epoch, so it does nothing for the start. We took two standard errors, as too large a fixed part lets in more than can be replayed. With 0.8 s of it on a node that is saturated too, and another frozen, the worst lag of ten runs was 8.5 s.
Half of the cheapest recent epoch would need no line, but would find a fixed part in any steady traffic. It was not built.

## Stalls and backfills
No run on forty machines held 95% of the rate in every 10 s ([the bug](bugs/writers-held-by-one-machine.md)). Two kinds of waiting passed for the rows' cost, and `LastingWork` now takes them out:

- **One node's stall.** A disk that stopped for 2.5 s multiplied all prices, at once. The busiest node's waits now count only as far as they did, for each second of its processor time, in one of the two epochs before.
  Its processor time always counts, so rows that turn costly still stop writers within a second. After a change of leaders all waits count.
- **The crowding by a backfill,** which no replay has beside it. It is measured on the median node, against epochs without a backfill, and taken as 2 at most. It shortens only the replay's forecast, and only while two crowded epochs and the replay fit into 6 s.

We tried the options in a model of eight nodes around the real `WriteWindow` ([its source](spikes/window-model.patch)), with the times of [the robbed machines](where-the-time-goes.md#the-queue-on-a-busy-link). Each cell is the mean of 20 seeds:
the lowest rate in 10 s beside a backfill. The last column has a robbed node that its rows saturate, where writers must be held: the worst lag without a fault.

| | Sound, with stalls | Robbed of 40% | Both | Robbed of half, with more fixed work | Saturated, s |
|---|--:|--:|--:|--:|--:|
| Before | 66% | 80% | 54% | 16% | 8.5 |
| Stalls left out | 96% | 87% | 74% | 28% | 8.4 |
| And crowding taken out of the prices | 99% | 100% | 98% | 76% | **16.2** |
| That, with a bound on the next epoch's rows | 97% | 100% | 96% | 66% | **10.3** |
| **And crowding taken out of the replay only** | **97%** | **100%** | **92%** | **41%** | **8.0** |
| That, and the fixed part is kept while no epoch refutes it (at 5.5 s in place of 6) | 98% | 100% | 94% | 40% | **15.3** |
| That, and a small epoch raises no price if a larger one cost as much | 97% | 100% | 94% | 56% | 8.1 |

The last row fell just short in `WindowBesideARobbedNodeTest`, so it was not taken. Lower prices always lost the same way: a fixed part that is learnt wrongly leaves the rows a quarter of their cost, and the next epoch is four times too long.

In `FortyMachines`, with `RobbedMachines`, the lowest rate was 83%, 14% and 75% with three seeds, and is now 99.9%, 97.6% and 96.3%. That includes [the false alarm that no longer moves shards](judging-the-work.md). The worst lag was 6.0 s, and is 5.7.

**What it costs.** The model also adds up what a frozen node would cost at the worst moment of a run. With the robbed node that stayed at 9.1 s in the mean, and 10.7 at worst. With the saturated one it rose from 11.5 s to 13.1, so the 10 s did not hold there before either.

**The slow start is not mended.** With the robbed node, writers are level with their schedule after 19 s, as before; they have more than their rate from about 15 s. An eighth of the price for unknown rows gave 16 s, and a lag of 16 s where rows were costly.
Leaving the first epoch out of the fixed part, a higher cap on that part, and more rows in the least epoch each gained nothing.

## Lines and constants
| | Before | After |
|---|--:|--:|
| The controls: `Pace`, `LagWindow`, `ReplayDebt`, `FixedCost` and `PartSize`, and what replaces them | 594 lines, 26 constants | 955, 30 |
| `EpochDriver` and `WriteIntake`, with their decisions | 1,174, 13 | 1,336, 12 |
| Measuring, on the workers | | 120, 1 |

So the code grew. What is gone is that four controls learnt the same figure from the clock, and that `PartSize` sent probes to find the barriers.

## Tests that changed
- `WindowUnderTrafficTest` has `PaceTest`'s cases and limits, and counts all uncomputed writes as that did. Three cases are stricter, as nobody may be held back. One that asked for a stall's writes in two epochs now asks for one.
  `PaceTest` left the replay's limit out. The cases of costly rows now also run with it, where an epoch's least length is 0.4 s and not 0.7, and at level 5. At level 5 the cases of slow barriers are weaker: one, with ten nodes, may lose 35%.
- In the simulation a test now says which of its charges is work. The amounts and limits are the same.

## Open
- At level 5, a cluster of few nodes whose every epoch takes over a second slows writers more than `f18330ba` did: to 22% in `WindowUnderTrafficTest`'s rig with one node. It ends with the upgrade.
- Work that is skewed differently at each level is longer than any one node's, and passes for barriers up to 4 s.
