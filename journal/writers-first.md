# What made writers wait during a change

**Problem.** On one machine of 32 cores, with `parcels` at 20M rows and 60,000 changes a second, writers got 50,000 to 55,000 in the worst ten seconds.
On 40 machines with a billion rows they got 33,000 overall and 600 in the worst ten seconds, and a write took 11.4 s to show. The median machine was often 30% busy.

## Where the time went
A throwaway trace timed each step of each write, each epoch, and each wait for admission. One run for each row, on a quiet machine.

| | 12 changes, s | Writers held, s | Lowest in 10 s | Lag p99, ms | Acknowledgement: steady p50; p99 in changes |
|---|--:|--:|--:|--:|--:|
| As it was | 28.1 | 2.5 | 55,500 | 2,113 | 13.2; 612 |
| Files flushed in steps, as in all below, and nobody held | 30.3 | 0 | 57,750 | 1,889 | 13.1; 292 |
| Backfills in `SCHED_IDLE`, platform threads for connections | 30.8 | 1.3 | 56,625 | 1,840 | 12.7; 448 |
| That, shards at nice 10, turns of 0.1 ms | 28.3 | 1.4 | 56,438 | 1,944 | 12.2; 393 |
| Backfills at nice 15, one log entry in flight, a pause goal of 20 ms | 34.3 | 2.0 | 54,900 | 2,103 | 14.8; 697 |
| The third row with ZGC | 32.1 | 1.6 | 55,913 | 1,916 | 11.8; 526 |

**Wrong guesses.** We suspected checkpoints behind a backfill's files, but the longest took 0.24 s. We suspected the log's flushes, but their p99 was 25 ms.
And we suspected that backfills took the cores, but each large change had one epoch of 1.0 to 1.4 s under every priority, where the next longest took 0.5 to 0.7.

**The cause was the controller.** `Pace` divided an epoch's rows by its time, let only two such seconds of rows wait, and grew that by a tenth an epoch.
One slow epoch thus held writers for a second. On 40 machines an epoch took 0.4 s for 13,000 rows and 0.57 for 75,000, and 1 to 3 s beside a backfill.
Fewer rows did not shorten it, so it shrank to 5,000. Rows that had been let in before then had to go through such epochs too, which would explain the 11.4 s.

## The controller now
- `FixedCost` takes the intercept of two neighbouring epochs that differ in size. Only the rest of an epoch counts, and at least 40% of it.
- One long epoch changes nothing, unless it took over 3 s. Two in a row shrink epochs to what the better of them shows.
- A backlog is worked off in epochs of the size under which it was let in.
- More room means more rows that may suddenly turn costly. So beyond the former 200,000, writers wait once the lag is 3 s. With barriers of 1.5 s that leaves them 68% (`PaceTest`).
- A new migration, or a new generation, leaves room for four usual epochs. It left 100,000 rows, or 20,000, whatever the rate.

The figures are from a model of the controller alone, with 100,000 rows a second on offer. It had the first two rules. They give the part that was taken.

| | The 356 epochs of the 40 machines | Barriers of 1 s | Of 1.5 s | Longest late epoch, once rows cost 50 µs |
|---|--:|--:|--:|--:|
| Before | 40% | 16% | 7% | 1.4 s |
| Ignoring one long epoch | 75% | 34% | 9% | 1.4 s |
| And allowing 1.5 s beside a backfill | 84% | 34% | 9% | 1.4 s |
| A fixed cost that fades by 5% an epoch, with that allowance | 96% | 97% | 87% | 1.5 s |
| By 1%, with or without it | 96% | 100% | 93% | 1.9 s |

We took 3%, and no allowance. Processor time would tell rows from barriers directly, but says too little on a machine that is short of cores. It was not built.
Simply allowing epochs of 2.5 s would break the 10 s in a failover, where the time is that of rows.

## Other changes
- **Backfills pause** while an epoch is over 0.8 s old (`BackfillGate`). Priorities do nothing about the collector and the network, and each of some 20 barriers waits for the worst of 40 nodes.
  This is reasoned, and its own gain has not been measured.
- **The retained version goes** one second into the next build, or once writers have waited for 3 s. After change 05 a write changed 28 to 29 rows with it, and 20 without.
- **Run files are flushed every 2 MB.** Outside Shunt, a small flush waited up to 166 ms behind five files of 80 MB, and 5 ms when those were flushed in steps, which took them no longer.
  In the runs above the p99 of such a flush went from 25 ms to 17-22. At first this flushed spilled runs too, which would mostly never have reached the disk.
- **A `DELETE`'s keys are looked up while the coordinator is asked,** at the epoch that it named last. A steady transaction had spent 3.8 ms in its client and its parser,
  1.7 asking the coordinator, 1.6 asking the shards, and 6.1 committing, of which the flush was 0.7. A commit passes through 19 threads.

## Afterwards
The same machine, rate and trace at `0b252f39`, which also has other work on migrations, but not the rule of 3 s. One run each. On `parcels` the controller held nobody.

| | Changes, s | Lowest in 10 s | Lag p99, ms | Acknowledgement: steady p50; p99 in changes |
|---|--:|--:|--:|--:|
| Aim | | 57,000 | 1,000 | 8; 100 |
| `parcels`, on a busy host | 25.4 | 56,400 | 1,723 | 10.6; 562 |
| **Platform threads for connections and turns of 0.1 ms (kept, and in all below)** | 21.4 | 58,088 | 1,586 | 9.7; 304 |
| 6 threads for backfills in place of 9, `MaxTenuringThreshold=1` | 20.7 | 58,313 | 1,605 | 11.5; 160 |
| Shards at nice 4, backfills at 13 | 19.9 | 58,688 | 1,501 | 11.0; 152 |
| `larkspur`, 20M rows | 10.5 | 59,288 | 822 | 10.4; 80 |
| `nexmark`, 5M rows | 33.2 | 2,513 | 3,622 | the rate was not held |

Counting a transaction's `DELETE`s fell from 3.3 to 2.0 ms. The lower priorities did best both times, but would let any other process starve epochs and backfills. The row before them deserves more runs.

**Left.** Each large change still has one epoch of 0.9 s. Half of its busy threads' samples are in `LookupChanges`, and we do not know why it comes only once.
The collector's pauses have a p99 of 80 to 100 ms during changes, and a transaction with a `DELETE` meets those of every node.
`nexmark` seems bound by the one disk that five nodes share: a log entry took up to 2.6 s, and a checkpoint 8 s. Spilled runs were still flushed then, and it was not run without the flushes in steps.
