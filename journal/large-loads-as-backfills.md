# The stores below a large load catch up with it once

## The problem
A large transaction goes through the epochs in parts of half a second, between other writes. Deleting 132,000 old events below sessions [took 31 s](behind.md#deleting-old-events-below-sessions).
Sessions are numbered from a user's first, and the events' keys are random. So each part meets the busy users again, and renumbers them again.
The epochs' log shows it: a part of 500 rows changed 88,000, and one of 663 changed 121,000. A part that costs more is made smaller, which makes more parts.

An earlier run of 11.6 s was no faster mechanism. There a part happened to pass the limit of an epoch, and the view was built again.

## The limit
Each row that differs after the transaction must be written once. At worst that is the whole view, retracted and inserted.

## Options
| Option | Why, or why not |
|---|---|
| Larger parts | Other writers wait for each, and the work still grows with their number |
| Sort the load by the windows' partitions | Each view has other partitions |
| Set the views aside, as after a heavy write | They would answer from before the load, or not at all, where their twins are fresh |
| Every load as a backfill, from its commit, the tables too | A table's first load of 25,000 rows would pay a few epochs for each stage, and a checkpoint. Every migration in mid-load would wait. And tables take 500,000 rows a second in parts |
| **Parts for the tables. The stores below fall behind once a part has shown that it pays** | Chosen. Reads use the [twins](bugs/writes-behind-a-load.md) anyway, and the rounds of [stores that are behind](behind.md) needed one change in the engine |

## The design
1. After each part `LoadForecast` says whether the rest would take 3 s or more, and either writes at least 16 rows below for each of its own or [costs the same at any size](bugs/parts-shrank-in-vain.md). Then `BeginLoadRound` is logged.
2. The stores below the load's tables get `MissedChanges`, with no images: a store is the sum of its inputs after any epoch, so each shard keeps the sources as they are when it first sees the round.
   Parts now reach only the tables, and grow to their largest size. What they cost is not learnt for the next load.
3. The ledger keeps back the load's last row. Its locks and overwrites therefore stay as in any other moment of a load.
4. The round's backfills start there, as elastic work. Once a recorded checkpoint has them attached, `EndRound` lets the last row in, and the load ends as ever.

A stamp still writes an output that is behind, so its backfill adds runs, and does not replace its state.

Attaching tells no reader. So the round leaves out what a running or held migration uses, and all above that. While it lasts, the ledger voids any step that would change its stores or their sources, or give them a reader.
A rename goes on. A change that builds on those stores queues; it could not have swapped before the load's end anyway.

No limit of an epoch guards a backfill, and nobody sees the load until the round has ended. So it is given a minute and eight times what the parts were thought to take.
After that, or if a disk runs short or a backfill fails, the stores that are left are set aside and built again.

## Wrong guesses
- The first design had the origins stand still from the commit, and needed a second kind of owner for backfills. Rounds are that owner, and need no fixed point.
- A change that queued for a round lost its turn to the next load, again and again, as only rebuilds and budgets counted as waiting for loads. Its claim now says so.
- We expected any load to be cheaper as a backfill, and first asked for only two rows written below for each. Under a lookup, three groups and a top three, a cold `COPY` of 500,000 rows took 8.4 s of processor time with a round, and 7.1 without.
  And a round is elastic work, which parts are not. In the promise check's `mixture`, at a load of 170 on 32 cores, it then had an eighth of the cores and lost its ranges to one failover after another.
- The first part has 500 rows, and its time is mostly fixed cost. Judged by that, nearly every load on crowded cores was long. A part now counts from a quarter of a second.

## Figures
1.9M events of 100,000 users, of whom the busiest has 41,000, below the eleven views of the first user's graph that read only events. That is more skew than in the run of 31 s.
Three nodes of 1.5 GB shared three cores, on a machine with a load of 50 to 110, so go by the processor time, which includes the compilers'. Each cell is one run.

| | In parts | With a round |
|---|--:|--:|
| Deleting 133,000 just after a restart: until all is fresh, s | 89 | 29, 29, 31 |
| Its processor time, s | 252 | 86, 84, 91 |
| Another table's worst lag, s | 2.8 | 3.0, 3.0, 3.2 |
| The next 133,000: s; processor s | not run | 14, 16; 42, 47 |
| And the next, with warm nodes | not run | 10; 29 |

So the target of 5 s was not shown. The 29 s of processor time would need six free cores, and no quiet machine was at hand. `verify` found ten views right afterwards, and lacked the memory for the eleventh.

## What was run
- `LoadRoundTest`, and a storm in which rounds begin at random moments, with crashes, migrations, holds, heavy writes and subscribers: 500 new seeds, of which 369 had a round.
- The promise check on seed 69117, at a load of 125 to 170, while two rows below for each were enough for a round. All answers were right.

| Scenario | Rounds | Result |
|---|--:|---|
| `large`, `large_faults` | 11, 8 | Held |
| `mixture` | 2 | Two changes did not end in 240 s. They queued for a round that four faults kept from ending, and then stood at 99% behind the next load, whose parts their views took |
| `heavy` | 0 | A writer waited 12.6 s, and a view that was behind stood still for 49 s. It has no large load |

With the threshold of 16, `mixture` ran again on that seed, at a load of 88, and had one round. All changes ended, but one waited 123 s for an `UPDATE` of 339,000 rows that had none.
That run also found [a wrong answer](aborting-an-epoch.md#a-wrong-answer-the-dataflow-stays), before its round.
After that fix, on three cores, its answers were right and it had no round. But a view that was set aside stood still for 55 s, through two kills of all nodes, where 30 are allowed.

## What stands in the way
- **A view that a migration uses still takes every part,** and so does the migration's own state. Both would need the round to reach into hidden stores, whose inputs have fills.
- **Rows that are only read hardly count.** Appending 500,000 events below sessions writes few, but each part reads the same partitions of the window again. It takes 92 to 120 s of processor time in parts, and took 33 and 49 in a round,
  while the threshold was two. Epochs do not report the stored rows that they read.
- A difference that is most of a view costs twice its rebuild, as the old rows are read and retracted too.
