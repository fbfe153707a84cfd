# Migrations side by side

**The problem.** A 0.1 s edit was refused while any other migration ran or was held. A plan is two whole dataflows and a whole next version,
so the second swap would have thrown away the first.

## How a plan is carried over to a later version
| Option | Why not, or why |
|---|---|
| Plan the running migration again after each swap, and hope for the same stores | Numbers are drawn as the planner goes, so any other change shifts them, and the half-built state would be lost. Two builds that may each be cancelled need a plan for every outcome |
| Have each rule of the planner declare what it touches | Every new rule could forget to |
| Merge single accumulators, on lifted dataflows | Lets two migrations add to the same groups, but a transition's fills would have to be lifted and lowered again mid-build |
| **Compare stores and names with `equals`, and lay the difference over the live version** | Chosen. It needs nothing from the planner |

I expected `equals` to fail, as every plan lifts and lowers all stores again. It does not: over the 26 changes of `larkspur` and `parcels`, a
rewording differed in no store, and adding an aggregate in 1 of 269. Finding a footprint takes about 15 ms on Larkspur, on a busy machine.

**Retained state nearly spoilt it.** Every plan frees what the version before retained, so any two plans overlapped there. That
freeing is now left out of the footprint, and a swap beside others prunes by itself, sparing what they use. Pruning had assumed that unused
accumulators come last in their groups. After two merged drops one can lie in the middle, and freeing it would have moved a column that the
catalog reads. It now keeps those.

**Overlap is checked when a migration begins, in the ledger, and not at its swap.** A swap that could be refused would throw away hours of work.

## What overlaps
Two plans that are each right, and share no name and no store, can be wrong together. `x` and `y` both filter `v > 5`, and a reader
joins them on the key. The planner proves that dropping either filter leaves the reader alone. Dropping both does not. So two plans
that alter direct inputs of one view overlap. `PlanFootprintTest` has the case.

The first rule counted all ancestors of every changed view as read ("Merge each person's edits, queue overlapping migrations, and run the others side by
side", dd542c7). A backfill that reaches a summary view then reads most of the graph. Now only edited views read at any depth, and the others
only their direct inputs. I tried a new constant column in each view against each change that builds state, and counted those that need not wait:

| | Ancestors of all changed views | Of edited views, and direct inputs of the rest |
|---|--:|--:|
| `larkspur`, all nine changes | 1,330 of 1,964 | 1,432 |
| `larkspur` 11, which changes 57 views | 97 of 218 | 141 |
| `parcels`, all nine | 154 of 519 | 179 |

Most of what still waits lies below the edited view: beside Larkspur's change 04, 163 of the 219 edits wait. Many of them read none of
the new columns and could go ahead, but that needs footprints by column and by accumulator, which I did not build.

## The queue is in the journal
In the coordinator's memory it would have needed no new record, but a queued change would then die with its command, against the contract, and
could not be cancelled or shown. Whom an entry waits for is not stored, but follows from the footprints.

Requests are planned in parallel and the ledger voids the loser of a race, who then plans again with others held back. One lock round all
planning would have let a 3 s look at the traffic hold up a 0.1 s edit.

**The bug that the tests found.** Two requests were planned for the same next number. The first was queued under it, and the second's record passed
for an update of that entry. The first edit was lost, and its command followed the number and exited with 0. `EightAnalystsIT` failed on its
first run, and so did 15 of the first 281 seeds of the simulated team. A record now has to match the entry's request.

A longer run of the simulated team, 600 seeds, found two more. A request had to name the newest migration, so that a copy which was held up on the way
could not take effect later. But now the graph also changes without a new number, when an older migration swaps, and a late copy is the likely cause of a hold that nobody
knew of. It now names a revision that every swap and end moves. And `held.v` answered from stopped state, with no warning, while another migration rebuilt `v`.

## Sharing the cluster
The engine had one allowance for scans, ran the oldest task first, and gave a patch the whole of an epoch's budget. Each would have let a
long build starve a short one, above all a long one with a `--cpu-share`. They are now by migration. Two migrations share no scan, even of one table.

Windows were judged for a migration alone. Letting one with a window always build alone is exact, but a window in `shunt.toml` would then put every
backfill in single file. Instead each is charged the lesser of the two remaining works, which is what taking turns can cost. That is only as good as the estimates.

## Measured
Larkspur at 3M rows on three nodes of one machine, which others kept at a load of about 95 on 32 cores, with no traffic. During a 57 s backfill of 57 views
at `--cpu-share 0.3%`, six metadata edits took 1.1 to 1.7 s each for the whole command, of which the command's own JVM used about 1 s of CPU.
A backfill of 1.6M rows went live in 0.6 s beside it. A quiet machine was not measured.

## What holds it
`RandomSideBySideTest` carries out up to four random edits at once against PostgreSQL. `TwoMigrationsTest` strikes at each step of six
pairs, `RandomFaultsTest` lets four operators work through storms, and `EightAnalystsIT` uses real processes.
