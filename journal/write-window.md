# One write window, in measured work

**Problem.** On forty machines writers fell to 1% of their rate while over half the cores were idle, and [the simulation](forty-machines-in-simulation.md) gave 4%. Three controls each guessed from the clock what rows
cost. Slow barriers made rows seem dear, so fewer were let in, which did not shorten the barriers. The [lag window](lag-window.md) also began again at each swap and with each coordinator.

## The design
- **Workers measure.** `TaskTimes` counts the time in which any task of the epoch runs, and the part of that which was on a processor. An epoch's work is the processor time of its busiest node, or half its busy time if that is more.
  The window leaves room for cores that are four times slower, so a node that is merely crowded by a backfill uses up that room before it slows anybody. A replay has no backfill beside it.
- **They also tell while an epoch runs,** with each probe. So rows that have become costly stop writers within a second, and a slow barrier never does. The clock cannot tell the two apart until the epoch has ended.
- **`RowPrices`** turns that into seconds for a row of each table. Prices outlive swaps. Each recorded checkpoint carries them to all voters, and so to the next coordinator.
- **`WindowFill`** has two limits on the same contents: a second of work for the next epoch, and 1.1 s for all that a failover would replay. Both are 1.7 times as large from a generation's end until the next has recorded a checkpoint.
- **What stays outside the prices.** An untried transaction gets an epoch of its own, as before. And if nothing shows for 4 s, answers wait, whatever the cause. Time beyond 4 s in one epoch counts as work, as a slow link may be the cause.
- **At feature level 5** all of an epoch's time counts as work. That is safe, and slows writers sooner than `f18330ba` did where barriers are slow.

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
| The replay ends at the log's end when the generation starts | Writes from before the fault then waited for those that the recovery had let in: 12.3 s. It now ends where the log was when the last generation ended |
