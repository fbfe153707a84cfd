# K10, A5, A4, K8 (c): a migration began during a large load

**How it showed.** A rebuild that began during a large load stopped every writer for 11 to 42 s (K10, A5). A change of 100 rows with a window of 20 s
was admitted, and took 52 s (A4, K8).

**Cause.** A build ends only at a point that is in the middle of no load, and admission knew nothing of that. A rebuild needs such a point to begin, so
the ledger made one, by letting the rest of the load into the backlog.

**Fix.** A rebuild, and a build with a budget, go into the queue while a large load is unpublished, and are planned and judged when it has ended.
`apply`, `status` and the console say what they wait for, and `--no-wait` is refused. No new large load begins while one of them waits for nothing else, or
steady loads would keep it out for ever. If a load commits between a rebuild's admission and its log entry, the entry is void and the rebuild is queued.

A large load that commits after a migration has begun still delays its end, as no estimate can foresee it.
`CostlyLoadTest.aLoadThatComesLaterDoesNotMakeAChangePassItsWindow` is expected to fail. Holding such loads back would stop their ingest for as long as the migration runs.

On a machine that is short of processors, the change of A4 and A5 is refused when its turn comes, though on an idle one it takes 0.5 s. Its window must hold a failover and
both ways, each with the wait for one epoch, and all but the failover counted six times on a new cluster. That passed 15 s once an epoch took 0.35 s.
But the length of an epoch is measured, and nothing about it is learnt, so those waits now count three times, as on an old cluster
(`KnownBudgetBugsTest.aSmallRebuildOnANewClusterFitsItsWindowThoughEpochsAreSlow`). The refusal remains from 0.7 s on, where `evenIfTheyTakeASecond` is expected to fail:
the rest is the failover and the way back, which the window must hold. The epochs are
the last without a load, so they may be from before it. They are kept, as writers beside a load are slowed, and would understate the traffic after it.

A `--hold` that builds nothing also becomes ready only after the load. It was admitted with a bound of 5 s and took 25 s, so it now goes into the queue too.
A build without a budget, held or not, still begins beside the load, and can end later than its estimate.

**Tests.** `CostlyLoadTest`, and `LedgerTest.aRebuildThatALargeLoadHasOvertakenDoesNotBegin`.

**Cost.** The build no longer runs beside the load, so it ends later by its own length. A large load may wait for a migration's estimate. In `waiting_for`
the load is an entry with `migration` 0. At feature level 1 the ledger must agree with older nodes, so there an overtaken rebuild still lets the load in.
