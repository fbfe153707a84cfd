# Upkeep is priced against what it replaces (Q1, ST1)

Two independent tests (model-run) met the same refusal, "could not keep the new graph fresh". We printed the count of each input in both.

## The clock (Q1)
"Last 7 days" could not become 14 on an idle node with 600,000 events. The count was 5.1 cores; the view takes 0.01. It had three errors:

| Error | Counted | Now |
|---|---|---|
| A change of a join's one-row side changed every row of the join, also of an outer join by key | 518,748 minutes a second | The rows that have a partner there. This holds for any sparse outer join or lookup |
| Every stored formula of the time changed at each tick, also the day of the cutoff | 2 entries a second | `ClockChanges` computes each formula for a series of times |
| A row that was compared again had changed | All | A sixtieth, if the time goes only into conditions |

Leaving the clock out would have been shorter, but an order by `abs(now() - at)` does sort all rows each second, and must be refused.

## Peak load (ST1)
Change 11 of `parcels` was refused at 70% of capacity, on one node of two cores. The new state was counted at 1.9 to 20 cores. But the same count put the state that
it replaced at 1.7 to 16, on a node that was keeping up. One write changes several stores that a lookup joins, and each was taken to reach other rows, and as many as an average row.

| Option, each on top of the one before | New state against old | Outcome of the probe |
|---|--:|---|
| The count as it was | 1.1 to 1.6 | Refused |
| Scale both by the measured load; leave out the inputs of patches, which end at the swap | 1.6 to 1.9 | Refused at 1.33 of the cluster |
| Let up to twice the old state cost the measured load. In the hopeful count, changes of different stores reach the same rows | 0.4 to 2.1 | Admitted in 3 of 3, at 0.14 to 0.82 |

We had guessed that counting both sides alike would give a ratio near 1. It does not: a filter on a made-up lookup lets through 1,000 rows in one sample and 24,000 in the next.
At full load a refusal takes a ratio of about 2.6.
Scaling all new state by the error of the old was rejected: a costly new view would slip in beside an edit. So what exceeds twice the old state is priced by its count.

**Cost.** An edit that truly doubles the upkeep of most of a busy graph is admitted, and writers then wait. The expected load that `plan` shows, and what `--cpu-share` is judged by, are still the unscaled count.

**Tests.** `ClockUpkeepTest`, `ReplacedUpkeepTest`.
