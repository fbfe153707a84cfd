# The baseline

The baseline is commit `19883f7`, where the referee first passed on 1, 5 and 40 nodes. It already has the planner's
cheaper classes; `--full-refresh` gives the naive walk. Time later work against it.

One machine of 32 cores (AMD EPYC, virtual), shared by 5 nodes and the referee. Baseline and `08b24b4` ran alternately,
each run with a new seed: `referee/run larkspur --rows 5000000 --checks 0 --rate R`. The first run of each compared all
258 tables with PostgreSQL; the others passed `--no-verify`. None had a wrong finding.

| | Rate held | 14 changes, s | Worst change, s | First build, s | Lag p99 / worst, s | Acknowledgement p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Baseline | 60,000 | 32.3, 30.3, 32.6 | 3.4, 3.7, 4.1 | 12.5, 11.0, 11.2 | 1.2-1.4 / 1.7 | 85-103 |
| Baseline | 150,000 | 58.5 | 9.9 | 11.0 | 2.8 / 3.3 | 251 |
| Baseline | 250,000 asked | not done after 220 s | | | | |
| `08b24b4` | 60,000 | 25.8, 35.9, 25.4 | 3.6, 5.9, 3.2 | 7.7, 8.8, 7.8 | 1.3-2.0 / 2.4 | 77-118 |
| `08b24b4` | 150,000 | 41.5 | 5.3 | 7.5 | 2.9 / 3.3 | 423 |
| `08b24b4` | 245,000 of 250,000, with a stall of 2.5 s | 47.7 | 5.4 | 7.9 | 4.0 / 4.5 | 1,000 |

**The highest rate that the baseline was seen to hold is 150,000 changes/s**, for the two minutes of one run. Nothing
between that and 250,000 was tried.

During the run of 35.9 s the machine's processors waited 155 s for their host, against 2-21 s in the others.
`08b24b4` reuses the plan and estimate of a `plan` made in the last 30 s, and the referee plans before it applies, so its
times leave out planning (about 0.1 s a change) and estimating.
