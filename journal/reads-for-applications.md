# Reads for applications

## The problem
Indexes made single reads quick, but nobody had measured many. The aim was 30,000 lookups a second with a p99 of 20 ms, during migrations at
60,000 changes a second, on five nodes that share 32 cores. `shunt bench --readers` showed 17,300 steady, and 12,700 during the changes.

## What a lookup cost
Shares of the nodes' processor time, from profiles of four kinds of lookup on three nodes. The machine was too loaded for times, so no change was timed alone.
The second column is of a smaller whole: by the write of each reply, which did not change, about two thirds of the first.

| Part | Before | After | The change |
|---|--:|--:|---|
| Planning | 10% | 4% | A prepared statement keeps a generic plan |
| Encoding the flow | 7% | 3% | The gateway keeps all but the filter, for each version |
| Compiling the flow | 11% | 2% | Each node keeps the compiled join and formulas, and compiles the filter once for all its shards |
| Asking for the frontier, at the gateway | 4% | 3% | Reads share a question. The coordinator already shared its confirmations |

All together, one run each: 17,300 to 27,800 a second steady (p99 44 to 25 ms), and 12,700 to 17,100 during the changes (84 to 71 ms).
The old commit's host was the busier, so the true gain is smaller. **The aim is missed.**

## Generic plans
One way was to teach the search for keys, ranges and indexes about parameters. That touches every place that asks for a constant, and each could go wrong silently.
Instead the query is planned as ever for the values of its second run. The plan is kept if binding those values into flows that have parameters gives the very same flows and steps.
Keys and shards are still found from the filter at each run, so `NULL`, `2.5` for an integer, and `IN ($1, $2)` with equal values need no case of their own.
Rights are checked before the plan is looked for.

## Scans
A shard takes its first 256 rows one by one, as compiling for vectors costs more than a lookup. Then the filter and the formulas run on batches, and an aggregate or a sort
may *screen* each batch: it adds it up, or drops the rows that come too late, before any row is made. Whatever a screen cannot do falls through to the rows,
as do formulas that can fail and batches with long values. So errors and memory limits stayed as they were.

| 20M rows of `parcels`, ms | Before | After | PostgreSQL |
|---|--:|--:|--:|
| A filter that gives all columns | 268 | 134 | 288 |
| A count | 102 | 39 | 344 |
| Counts and sums by group | 230 | 55 | 698 |
| A top ten | 55 | 22 | 153 |
| Counts of a join view | 222 | 168 | |

Three quarters of what is left is decoding and merging runs, and the lookups of a join. Blocks are not skipped by other columns than the key: a skipped block of a
newer run may hold the row that hides an older one.

## Wrong guesses
- The readers of `nexmark` took 4.2 of 13.9 cores, and faster scans were to help. But one read should not have scanned at all. Its ranking is partitioned by a formula,
  which the view computes anew from the stored leaves, so the filter did not seem to name the key. `KeyTracer` now sees through that: 0.14 of 7.5 cores.
- Plans and compiling were taken for most of a lookup. They were under a third. A lookup wakes some eight threads, on its way through the session, the coordinator,
  the transport and a scan thread, and on a virtual machine each wake is dear. With tables alone, sessions still took 0.3 ms of processor time for each.

## Not built
- Sessions on event loops, and one message for all the lookups that a frontier releases to a node. That is where the next factor is.
- Slowing lookups while an epoch is overdue. Unpaced ingest keeps every epoch long, so the simple rule would throttle an application for as long as a load runs.
