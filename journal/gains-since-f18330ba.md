# What the changes since `f18330ba` gain and cost

Five nodes on a quiet machine of 32 cores, three runs of each commit, in turn. Seconds for all changes, in the order of the runs.

| Candidate | Workload | `f18330ba` | Candidate |
|---|---|--:|--:|
| `e7334ff4`: the fixes of lost writes, wrong answers and false refusals alone | `parcels`, 20M rows | 25.1, 23.2, 20.4 | 24.7, 21.6, 23.1 |
| `bc380320`: also [the rehearsal's search](rehearsals-that-see.md) and [the live layout](live-layout.md) | The same | 26.7, 21.7, 22.5 | 19.0, 19.7, 18.0 |
| The same | `mobile-usage`, 3M rows | 21.4, 20.7, 20.6 | 18.3, 16.2, 17.3 |

- **The fixes cost nothing that shows.** Steady cores were 8.2, 8.8 and 8.4, against 9.0, 8.4 and 7.6.
- **The two speed steps were timed only together.** Their own entries have each one's gain in rows. The changes that fell most are those whose spot checks had scanned: `parcels` 09 from 2.0 s to 1.0, and `mobile-usage` 03 from 3.6 to 1.2. `parcels` 05 fell from 4.7 to 3.2.
- **Worse:** `mobile-usage` took 8.1 steady cores, against 7.6. That phase lasted 10 s and began 5 s after a first build that is now 3 s shorter, so it may only hold more of the compiler's work. We did not trace it.
  `parcels` 08 took 1.9 s against 1.6, and 03 0.67 against 0.58.
- **Not in these figures:** the copies of sought rows, and the bounded check of the views that they reach, which [an independent test](bugs/test-of-speed-steps.md) showed to be needed. Both give some of the gain back.
- Both workloads were used in building the two steps. No other graph was timed.

## Two first attempts, whose code is lost
Both stayed on branches, which were not kept. They were designed again, as [the write window](write-window.md) and as accumulators.

| Branch | What it has | Why it waited |
|---|---|---|
| `wip/write-window` (`efa5d8d7`) | One write window. In [the simulated forty machines](forty-machines-in-simulation.md) the lowest 10 s go from 4% of the rate to 99.9%; the window alone gives 67% | One noisy run was slower than `f18330ba`, and [one of its tests is looser](bugs/test-of-speed-steps.md) than the one that it replaces |
| `wip/percentiles` (`094922d1`) | A percentile is found from a stored bookmark. One write to a group of 3M rows shows in 0.04 s, and not 0.95 | A row still costs 190 µs, against 324 before and a bound of 80. It adds stored bytes, which we would rather change only once |

## Differences, events, the window and credits
[The runs](results/three-graphs-f18330ba-and-12bd7584.txt) were made at `12bd7584`. The steps were timed only together; each one's own entry has its gain by itself, mostly in rows or processor seconds.

| Median of three, s | `f18330ba` | Now | The changes that fell most |
|---|--:|--:|---|
| `parcels`, 20M rows | 22.0 | 17.2 | 05, from 5.3 to 2.5. It was 3.2 at `bc380320` |
| `mobile-usage`, 10M | 46.3 | 18.1 | 04, from 17.7 to 4.7; 06, from 7.7 to 2.2; 01, from 6.0 to 1.4 |
| `storefront`, 3M | 90.6, with 79% of the rate | 10.8 | 08, from 30.7 to 1.0; 06, from 14.3 to 1.3 |

- **`storefront` was written before these steps landed, and none was tuned on it.** But it was written with their issues in mind: it has a union, sessions, a range join and percentiles. Its percentiles, from change 04 on, probably explain much of `f18330ba`'s time.
- **Worse:** `storefront` 02 takes 1.95 s against 1.5, and `parcels` 07 0.66 against 0.52. `mobile-usage` 08 has not moved, at eleven times DuckDB's.
- **`mobile-usage`'s steady cores** are 6.2 against 7.0, after 15 s to settle. We did not repeat the run above that showed them worse.
- **`parcels` gained little on one machine.** Changes 06 and 11 are full passes through a dozen lookups, and the other ten take 0.3 to 2.5 s, of which much is fixed.
- **Not timed:** `larkspur`, `nexmark`, and anything at 100M rows.

## Further columns, cheaper passes and shorter stages
[The benchmarks](../docs/benchmarks.md#results) have these runs. Again the steps were timed only together, and the first two rows compare with the runs above, on other machines.

| Median of three, s | Before | Now | The changes that moved |
|---|--:|--:|---|
| `parcels`, 20M rows | 17.2 | 15.7 | 06, from 2.8 to 2.0; 11, from 4.9 to 4.2; 12, from 0.7 to 0.4 |
| `mobile-usage`, 10M | 18.1 | 14.9 | 08, from 3.4 to 1.5; 05, from 2.2 to 1.6 |
| `storefront`, 3M, alternating | 11.5 | 8.9 | 01, from 2.1 to 0.6; 03, from 2.3 to 1.4. **Worse:** 06, from 1.25 to 1.6 |

- **One machine gained far less than [forty](where-the-time-goes.md).** At these sizes most of a change is fixed: the command, planning, the estimate and a chain of stages. Five of `storefront`'s changes take about a second or less, and DuckDB needs under 0.4 s for four.
- **Not timed:** `larkspur`, `nexmark`, anything at 100M rows, and peak disk. One change of `storefront` now passes its bound on disk in every run; that was not traced.

### Leads that nobody has followed
- By reading, a proxy that rejects most voters' connections could set off an early election against a live leader.
- `plan` says that a dropped window call gives "new values" in columns that stay, and can show 0 rows read for a view that gains a column.
- With a filter on the time, a scan may load a copy where probes would do.
