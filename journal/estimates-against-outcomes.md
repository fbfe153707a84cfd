# Estimates against outcomes

## The problem
On forty machines, change 12 of `parcels` took 951 MB against a bound of 340. On fifteen, a first build took 93 s against a bound of 90. Elsewhere first builds were put at
3 to 7 times their time, and bounds on disk at up to 10 times.

We saved each migration's plan, samples and files on a real node, and ran the model on them again after each change. All runs had three cores of a busy machine.

## What was wrong
| Fault | Mend | Its own effect |
|---|---|---|
| A migration was charged for the retained stores that were freed while it ran, as its plan still lists them | Weigh it against its plan as rebased | Change 12 on 160 shards: 36 MB before, 4.3 after. The false figure also taught a wider doubt to the next twenty migrations |
| A patch under a running total was taken to change only its own rows | A row reaches as far as the frames do | `subscriptions` 03, close look: bytes counted rose from 0.30 of the outcome to 1.21 |
| Texts were counted with the start that they share | Pack them as a scan gives them, if the size of the store that holds them confirms it | First build of `nexmark`: 3.6 times the outcome, then 1.0 (before the check of the size was added) |
| A first build's expressions are timed in the interpreter: 12 s for what is 1.1 s once warm | While a cluster is cold, expect a fifth. Bounds and paces still count all | `parcels`: 21.6 s became 18.4, against 16.3 |
| A glance at 240 views drew 64 rows of a table | Up to 256, if few stores are sampled | `larkspur`: bytes were 0.7 and 4.3 times the outcome in two runs. With 256 rows the former became 0.95. The model took about as long |
| Half of the time in epochs, and of all new upkeep, was taken from backfills | 35%, and half the upkeep. A bound assumes at least an eighth | Fitted to the run on forty machines, where backfills kept about four fifths of their speed. **Not run there again** |
| One scan of 2.5 s narrowed the doubt from 6 to about 3.5 | A migration speaks only for those of up to twice its size | On fifteen machines again, the bound held, but barely: 12 s expected, 79 at most, 69 taken |
| That scan also made the cluster seem fast | One that writes under a thousandth of what it reads cannot raise the speed | Not run there again |
| Only the largest partition was allowed for on a node | The spread of a sum of partitions, from the chance that two rows share one | By arithmetic, 17% of change 12's rows in place of 10% |
| A merge could double a held version that was near its limit | Once it has grown by a quarter it counts twice | It now ends at 45% of `--max-disk` |

## Afterwards
One node, six shards, a new seed, 1,000 to 2,000 changes a second, one run each. No bound was passed.

| | First build, expected / took | Of those over 3 s, within a factor of 2 | Bound on disk over outcome, where that was over 5 MB |
|---|--:|--:|--:|
| `parcels`, 8M rows | 26 / 23 s | 4 of 4 | 2.7 to 6.4 |
| `larkspur`, 8M | 13 / 13 s | 1 of 1 | 2.3 and 4.5 |
| `nexmark`, 2M | 19 / 21 s | 1 of 1 | 2.6 and 5.0 |
| `subscriptions`, 4M | 11 / 9 s | 1 of 2 | 1.6 to 7.1 |
| `parcels` with many shippers, 3M, 160 shards | 22 / 34 s | 2 of 2 | 2.1 and 4.7 |

Before, with fewer rows and more writes, it was 12 of 17, and one bound on disk was passed.

**Bounds on disk within twice the outcome are missed again.** The outcome ends at the swap, while the bound has the merge that may follow and what the retained version gains.
We did not lower the factor of 1.75, as close looks still count as little as 0.8 of the bytes, and glances 0.43. So a glance's bound can still be passed.

## Why forty machines expected 2.5 to 10 times too long
In [that run](results/parcels-3B-49354715-timelines.txt) 5 of 10 estimates were within a factor of 2. We expected stale prices, and meant to learn them from the timelines' core-seconds.

**The counts were right.** On one thread, counted steps were 0.6 to 1.3 times the processor time for the large changes of `parcels`. Scaled to 3 billion rows they give 12,500 core-seconds for the first build and 5,600 for change 11, against 10,907 and 4,781.

**The cores were wrong.** The first guess gave each host the coordinator's cores, and those machines had a zone for their host: 12 cores, where there were 160. Three runs put the first build at 1,996, 2,084 and 2,074 s,
too alike for anything that is timed or learnt. With samples drawn from the generator at 3 billion rows, the model gives 154 s on 160 cores, and so 2,050 on 12. The build took 169 to 276 s.

The error lasted, as the benchmark's first migration only scans. It may not raise the speed, so it was learnt as proof of the guess. By the weights, the change after the first build was still put at 3 times its work, as those runs show.
The guess now counts the cores that the nodes report (`MachineSpeedTest`). By the same arithmetic the first build's bound falls from 12,200 s to about 900. **It was not run on those machines.**

**We first blamed the timing of expressions,** and mended that too. A glance gave code 30 ms to warm up, and its timed steps were up to 8 times a close look's. A cluster expected four fifths of them to go away only until its first seconds of work.
A glance now always makes that allowance, and times for 0.1 s at most, where it took 0.6.

| Seconds | First build | 02 | 04 | 05 | 06 | 08 | 09 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Taken on forty machines | 200 | 13.8 | 13.0 | 37 | 26 | 24 | 10.8 | 14.0 | 94 | 4.5 |
| Expected there | 1,996 | 34 | 17 | 153 | 107 | 35 | 18 | 16 | 270 | 3.0 |
| A glance at 1M rows that each stand for 3,000, on 160 shards and cores, with epochs of 1.6 s | 261 | 12.3 | 10.1 | 48 | 30 | 20 | 12.9 | 11.8 | 197 | 3.8 |

The last line has 9 of 10 within a factor of 2, but it is a model run, with the first guess of the speed.

**Under full traffic bounds are still 6 to 16 times the estimate.** They multiply the doubt, 3 to 6, by a share of an eighth, where backfills really kept about four fifths. That eighth is all that the credits guarantee once writes fill the cores.
A bound of 4 times the outcome needs a change with a window to take its share from the writers, which nothing does today.

## Planning offline
Of `plan --from` among 10,080 views, planning the old graph was 57%, the edit 23%, and comparing the two 18%. No cache helps a command that runs once. So it plans only 500 files around the edit,
and binds the rest on another thread. That took 33 s to 7.2 s, and 70 s of processor time to 19, with the same output. The price is that a far view's state is not found, so a class can look costlier than it is.

## Wrong guesses, and what was left
- **We blamed skew for change 12.** The files of each shard showed twenty stores where the plan builds one.
- **We expected stale constants.** For work of over a second, counted steps were mostly 0.4 to 1.2 of the processor time, which the first guess of half a step a nanosecond covers. They stay. Rankings of texts are at the low end, and one patch of windows was at 0.2.
- **Even strides hide a partition's size,** as they never meet a key twice that is smaller than a stride. It comes from how often neighbours differ.
- **A change is still not refused because both versions cannot be kept fresh.** A write's upkeep was counted at 0.24 to 1.7 times its cost, and the measured load is time in epochs, which is near 100% on clusters with idle cores.
  A refusal on those two would bar changes that fit. It needs the nodes' processor time for each store.
