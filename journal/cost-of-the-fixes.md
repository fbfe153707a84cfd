# What the fixes after `b213ac10` cost

**Shunt is slower with them.** The changes of `parcels` take 16% and 17% longer in two comparisons, and its change 09 about 1.9 s instead of 1.1. Larkspur's first build takes 26% longer, and during its changes the p99 of
acknowledgements is 174 ms instead of 78, which misses the target of 100 that the release reached. The median steady acknowledgement takes up to 2 ms longer. Lag is about as it was.

No cause was traced, and nothing was done to win the time back. Commits after those named here were not timed.

## Method

```
./shunt bench --workload examples/parcels --nodes 5 --rows 20000000 --rate 60000      # and with examples/larkspur
```

Each table is from one otherwise idle virtual machine of 32 cores and 128 GiB. The two commits alternated, three runs each, with new rows and no warm-up. All runs are here, in order.
All held the rate, no read failed and no invariant broke; contents were not compared. The last column is bold if every new run was worse than every old one.

## `parcels` at `84b1a0e7`

| | `b213ac10` | `84b1a0e7` | Medians |
|---|--:|--:|--:|
| Load, s | 11.3, 7.6, 7.1 | 9.7, 8.2, 7.3 | +8% |
| First build, s | 12.8, 10.6, 9.6 | 15.1, 10.5, 9.7 | -1% |
| All changes, s | 26.84, 18.61, 18.60 | 22.97, 21.85, 21.74 | +17% |
| Change 05, s | 5.62, 4.17, 4.12 | 4.93, 4.89, 4.74 | +17% |
| Change 06, s | 4.24, 2.72, 2.63 | 3.23, 2.97, 2.91 | +9% |
| Change 09, s | 1.43, 1.02, 1.11 | 2.09, 1.86, 1.94 | **+75%** |
| Change 11, s | 7.38, 4.51, 4.30 | 5.97, 5.71, 5.57 | +27% |
| Changes/s during the changes | 59,992, 60,007, 59,995 | 59,993, 59,999, 60,008 | 0% |
| The lowest in 10 s | 58,238, 58,725, 58,650 | 58,388, 58,350, 58,125 | -1% |
| Steady: acknowledgement, p50, ms | 11.2, 10.2, 9.8 | 10.8, 11.2, 10.6 | +6% |
| Steady: acknowledgement, p99, ms | 61, 63, 44 | 46, 51, 47 | -23% |
| Steady: worst lag, s | 0.77, 0.76, 0.72 | 0.73, 0.74, 0.72 | -4% |
| During the changes: acknowledgement, p50, ms | 21.3, 13.3, 13.4 | 19.5, 16.5, 17.4 | +30% |
| During the changes: acknowledgement, p99, ms | 334, 186, 175 | 202, 227, 225 | +21% |
| During the changes: worst lag, s | 2.45, 1.76, 2.19 | 1.84, 1.70, 1.62 | -22% |
| Steady CPU, cores | 9.3, 8.4, 7.9 | 8.2, 8.4, 8.0 | -2% |
| Waiting for the host, s | 69.3, 14.1, 6.7 | 36.5, 10.9, 4.4 | |

[Each run's output](results/parcels-20M-b213ac10-and-84b1a0e7.txt). The host was busy in the first pair of runs, which has the slowest changes of all, the release's, and the slowest first build, the new commit's.

## `parcels` at `b585075d`

With a few fixes less, and a quieter host.

| | `b213ac10` | `b585075d` | Medians |
|---|--:|--:|--:|
| Load, s | 10.5, 7.0, 6.8 | 7.7, 7.5, 7.6 | +9% |
| First build, s | 11.2, 9.6, 9.8 | 9.7, 10.0, 9.9 | +1% |
| All changes, s | 17.88, 17.22, 18.32 | 21.64, 20.72, 20.54 | **+16%** |
| Change 05, s | 3.95, 3.56, 4.11 | 4.58, 4.62, 4.35 | **+16%** |
| Change 06, s | 2.64, 2.54, 2.52 | 2.77, 2.53, 2.77 | +9% |
| Change 09, s | 1.00, 1.03, 1.05 | 1.98, 1.87, 1.92 | **+86%** |
| Change 11, s | 4.49, 4.04, 4.55 | 5.72, 5.38, 5.23 | **+20%** |
| Changes/s during the changes | 59,991, 60,014, 59,980 | 60,005, 60,018, 60,004 | 0% |
| The lowest in 10 s | 58,725, 57,975, 58,125 | 58,200, 58,350, 58,800 | 0% |
| Steady: acknowledgement, p50, ms | 9.5, 8.8, 8.8 | 11.0, 10.7, 10.8 | **+23%** |
| Steady: acknowledgement, p99, ms | 44, 43, 40 | 49, 55, 50 | **+16%** |
| Steady: worst lag, s | 0.73, 0.73, 0.73 | 0.73, 0.73, 0.72 | -1% |
| During the changes: acknowledgement, p50, ms | 11.7, 12.0, 13.0 | 17.8, 15.4, 15.3 | **+28%** |
| During the changes: acknowledgement, p99, ms | 194, 220, 240 | 188, 202, 161 | -14% |
| During the changes: worst lag, s | 1.59, 1.60, 1.67 | 1.58, 1.60, 1.60 | 0% |
| Steady CPU, cores | 8.2, 7.7, 7.7 | 8.1, 8.3, 8.2 | +6% |
| Waiting for the host, s | 7.6, 4.2, 4.6 | 8.8, 4.2, 3.7 | |

[Each run's output](results/parcels-20M-b213ac10-and-b585075d.txt).

## `larkspur` at `b433d44a`

| | `b213ac10` | `b433d44a` | Medians |
|---|--:|--:|--:|
| Load, s | 11.0, 7.3, 8.1 | 8.0, 7.8, 8.9 | -1% |
| First build, s | 7.7, 7.5, 7.8 | 9.7, 9.5, 10.6 | **+26%** |
| All changes, s | 10.25, 11.00, 10.87 | 10.94, 10.70, 10.73 | -1% |
| Changes/s during the changes | 59,984, 60,013, 59,983 | 59,992, 60,048, 60,013 | 0% |
| The lowest in 10 s | 59,250, 59,400, 59,363 | 58,725, 58,650, 58,800 | **-1%** |
| Steady: acknowledgement, p50, ms | 10.7, 11.3, 10.6 | 12.0, 12.3, 12.4 | **+15%** |
| Steady: acknowledgement, p99, ms | 71, 45, 45 | 46, 49, 53 | +8% |
| Steady: worst lag, s | 0.90, 0.77, 0.75 | 0.76, 0.74, 0.77 | -1% |
| During the changes: acknowledgement, p50, ms | 9.6, 11.2, 10.4 | 12.1, 12.5, 12.0 | **+16%** |
| During the changes: acknowledgement, p99, ms | 78, 77, 78 | 174, 181, 174 | **+124%** |
| During the changes: worst lag, s | 0.83, 1.02, 0.95 | 1.03, 0.89, 0.99 | +5% |
| Steady CPU, cores | 8.5, 8.0, 8.1 | 7.9, 8.4, 8.3 | +2% |
| Waiting for the host, s | 12.0, 5.0, 3.4 | 1.9, 1.7, 4.3 | |

[Each run's output](results/larkspur-20M-b213ac10-and-b433d44a.txt). The first build's estimate is now within a factor of 2, but only because the build is slower.

## Earlier: `larkspur` at `f6332934`

With fewer of the fixes, by the same command. The slower first build and acknowledgements were there already. All runs held the rate, and broke no invariant.

| | `b213ac10` | `f6332934` |
|---|---|---|
| First build, s | 8.40, 7.23, 7.04 | 9.69, 9.94, 9.67 |
| All 14 changes, s | 11.19, 10.74, 11.48 | 10.79, 11.41, 11.10 |
| Steady: p99 of acknowledgements, ms | 43, 48, 44 | 48, 154, 49 |
| During changes: the same | 74, 65, 74 | 166, 185, 178 |
| During changes: worst lag, ms | 949, 884, 1,086 | 975, 899, 907 |

## The first fixes of 0.7
`2a98fe00` against `bfa35823`, alternately, with `--settle 15 --hold 10`, and `mobile-usage` at 10M rows and 20,000 changes a second. All runs held the rate. Only in the third pair was the host quiet, and there no cost shows.

| | 0.6 | `bfa35823` |
|---|--:|--:|
| `parcels`, all changes, s | 27.8, 16.1, 14.1 | 19.0, 18.6, 14.2 |
| Its steady cores | 9.6, 8.5, 7.3 | 8.9, 7.7, 8.4 |
| `mobile-usage`, all changes, s | 13.8, 17.0, 12.3 | 16.6, 15.7, 12.1 |
| Its steady cores | 6.1, 6.6, 5.8 | 6.6, 6.8, 5.5 |
| Processors' waits for their host, s | 688, 288, 4 | 265, 308, 2 |
