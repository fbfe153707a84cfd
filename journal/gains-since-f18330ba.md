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

## Not merged
| Branch | What it has | Why it waits |
|---|---|---|
| `wip/write-window` (`efa5d8d7`) | One write window. In [the simulated forty machines](forty-machines-in-simulation.md) the lowest 10 s go from 4% of the rate to 99.9%; the window alone gives 67% | One noisy run was slower than `f18330ba`, and [one of its tests is looser](bugs/test-of-speed-steps.md) than the one that it replaces |
| `wip/percentiles` (`094922d1`) | A percentile is found from a stored bookmark. One write to a group of 3M rows shows in 0.04 s, and not 0.95 | A row still costs 190 µs, against 324 before and a bound of 80. It adds stored bytes, which we would rather change only once |
