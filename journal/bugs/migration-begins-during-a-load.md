# K10, A5, A4, K8 (c): a migration began during a large load

**How it showed.** A rebuild that began during a large load stopped every writer for 11 to 42 s (K10, A5). A change of 100 rows with a window of 20 s
was admitted, and took 52 s (A4, K8).

**Cause.** A build ends only at a point that is in the middle of no load, and admission knew nothing of that. A rebuild needs such a point to begin, so
the ledger made one, by letting the rest of the load into the backlog.

**Fix.** A rebuild, and a build with a budget, go into the queue while a large load is unpublished, and are planned and judged when it has ended.
`apply`, `status` and the console say what they wait for, and `--no-wait` is refused. No new large load begins while one of them waits for nothing else, or
steady loads would keep it out for ever. If a load commits between a rebuild's admission and its log entry, the entry is void and the rebuild is queued.

For a load that commits after a migration has begun, see [below](#a-migration-ended-only-after-a-load).

On a machine that is short of processors, the change of A4 and A5 is refused when its turn comes, though on an idle one it takes 0.5 s. Its window must hold a failover and
both ways, each with the wait for one epoch, and all but the failover counted six times on a new cluster. That passed 15 s once an epoch took 0.35 s.
But the length of an epoch is measured, and nothing about it is learnt, so those waits now count three times, as on an old cluster
(`KnownBudgetBugsTest.aSmallRebuildOnANewClusterFitsItsWindowThoughEpochsAreSlow`). The refusal remains from 0.7 s on, where `evenIfTheyTakeASecond` is expected to fail:
the rest is the failover and the way back, which the window must hold. It also remains once a slow small change has been learnt from: with writers and four busy loops
on a cluster's four cores, one such rebuild was admitted and took 2.7 s, and the next four were refused. The epochs are
the last without a load, so they may be from before it. They are kept, as writers beside a load are slowed, and would understate the traffic after it.

A `--hold` that builds nothing also becomes ready only after the load. It was admitted with a bound of 5 s and took 25 s, so it now goes into the queue too.
A build without a budget, held or not, still begins beside the load, and can end later than its estimate.

**Tests.** `CostlyLoadTest`, and `LedgerTest.aRebuildThatALargeLoadHasOvertakenDoesNotBegin`.

**Cost.** The build no longer runs beside the load, so it ends later by its own length. A large load may wait for a migration's estimate. In `waiting_for`
the load is an entry with `migration` 0. At feature level 1 the ledger must agree with older nodes, so there an overtaken rebuild still lets the load in.

## A migration ended only after a load
**How it showed.** A change with a window of 30 s took 81 s. In the scenario `mixture`, `apply` took 247 s and a cancelled rebuild's view stayed stopped for 65 s,
behind loads of another table (P5, P34).

**Cause.** Three steps needed an epoch that is in the middle of no load: judging a build's checks, swapping without twins, and reporting the swap or the hold.

**Fix, for a load of other tables.** If no table of the load is in a migration's footprint, its stores hold nothing of the load and need no twins. It is judged, swapped,
served and ended at epochs in mid-load. So are the way back from a rebuild, the rebuild of views that are set aside, and a migration that begins again. Only a window or a rebuild still
makes it wait before it begins. It may be reported on such an epoch because no later read uses an earlier one. The exception is a statement that has reserved its place: it reads the
epoch before, under the same layout, so no build is swapped or served until it has its rows.

**Fix, for a load of its own tables.** Once a part of the load is in the stores being built, one of the two must wait. Building their twins too would double the work and the disk that were admitted.
So the load waits, before its commit, if the migration's window ends within a minute and the load may need a third of what is left (`EndingMigrations`).
It also waits for the checkpoint of a build that is done. That used to be judged between two loads, saved too late for twins, and so kept waiting through the second too.

**What is left.** With more of the window left, or none, the load goes ahead, as ingest must not stop for a long migration. So does one of under 300,000 rows when none like it has been timed, as most
of those are over at once. `CostlyLoadTest.aLoadOfMinutesDoesNotMakeAChangePassALongWindow` is expected to fail. At feature level 1 there are no twins, and every migration ends after the load.

**Tests.** `CostlyLoadTest`: the cases `...OfOtherTables...`, `aLoadThatComesLater...`, `aBuildThatHasWaited...` and `...WhileAWindowCloses` failed before. `RandomFaultsTest` has a storm whose loads are of one table.

On three nodes, two builds of another table took 3.0 and 3.5 s beside a `COPY` of 44 s, the second after a failover. `mixture` (seed 2869, on a machine with over twice as much work as cores) still broke P5 and P34:
a rebuild of a view of the loaded table was queued for 130 s and then scanned slowly, and another was queued all that time, as only one stops views at once. Both `apply`s passed the check's 240 s.

**Cost.** A large transaction can wait up to a minute, or again after a failover, and one inside `BEGIN` that has read rows is more likely to meet a conflict then. No format changed, but at level 2 the ledger
now ends migrations on `PublishInterim`.

## A rebuild still waited for loads of a table that it did not read
**How it showed.** In `mixture` (seed 7346) a cancelled rebuild of a view of one table took 281 s, and ended with the loads of another.

**Cause.** A rebuild frees retained state at its start. Its footprint counted all that feeds that state as read, so it took in the tables of whatever had been changed last.

**Fix.** The freed stores stay in the footprint, so a `revert` that needs them still overlaps. What feeds them does not. No format changed.

**Tests.** `PlanFootprintTest.aRebuildDoesNotDependOnATable…` and `CostlyLoadTest.aRebuildEndsDuringALoadOfATableWhoseRetainedStateItFrees` fail without it.
