# What spot checks and the other fixes after `3e0d3305` cost

**Problem.** On three busy cores, summed times to live were 7-35% higher with [spot checks](spot-checks.md). [Ledger digests](ledger-digests.md),
the refusal of writes to a source's table and `BatchShape` also add work. None had been timed on a machine that ran nothing else.

**Result.** No median of a sum or of the steady cores is worse than the old runs' range, and held rates are within it or at the rate asked, so nothing was changed. That is weak evidence:
the old build's sum on `parcels` ranges from 41 to 56 s even on a quiet host, and the new build was slower in three of the four quiet pairs.
A cost of 10% could hide there. No answer was wrong and no read failed. Invariants were checked; contents were not compared.

## The runs
A virtual machine of 32 AMD EPYC cores and 128 GiB, a fresh one for each series. Old and new took turns, three runs each, with new rows and no warm-up.
**In both series the host was busy during the first pair:** the processors waited 867 and 624 s for it, and 1,342 and 434 s, against at most 35 s otherwise.
Those runs widen the ranges, and favour the new build. Each cell has the three runs in order.

```
./shunt bench --workload examples/larkspur --nodes 5 --rows 10000000 --rate 60000 --settle 10 --hold 15 --json
./shunt bench --workload examples/parcels --nodes 5 --rows 5000000 --rate 60000 --settle 10 --hold 15 --json
```

| First series | `larkspur`, `3e0d3305` | `c0eff7df` | `parcels`, `3e0d3305` | `c0eff7df` |
|---|--:|--:|--:|--:|
| All changes, s | 39.7, 21.6, 22.5 | 34.7, 22.2, 23.2 | 85.9, 53.3, 51.4 | 84.6, 56.8, 57.0 |
| First build, s | 15.2, 12.6, 10.6 | 12.5, 9.5, 9.6 | 13.0, 11.5, 10.7 | 16.1, 10.9, 11.2 |
| Thousand changes/s, steady | 56.4, 59.9, 60.1 | 60.2, 60.1, 60.1 | 72.0, 60.1, 60.0 | 71.3, 60.1, 59.9 |
| The same during the changes | 65.8, 60.0, 60.0 | 60.0, 60.0, 60.0 | 50.8, 59.8, 59.2 | 51.2, 57.1, 59.7 |
| Steady cores | 19.8, 13.6, 17.1 | 16.4, 14.1, 13.7 | 17.5, 15.0, 14.7 | 20.0, 13.5, 13.5 |
| Acknowledgement, steady, p50, ms | 86, 22, 26 | 31, 22, 22 | 41, 26, 23 | 70, 23, 24 |
| The same during the changes | 75, 25, 28 | 62, 27, 27 | 79, 52, 51 | 83, 52, 49 |
| Worst lag, s | 2.6, 1.7, 1.8 | 2.6, 2.0, 2.1 | 3.5, 2.8, 3.1 | 3.6, 2.7, 2.6 |
| Load, million rows/s | 0.91, 1.36, 1.53 | 1.33, 1.64, 1.75 | 1.14, 1.44, 1.47 | 1.02, 1.51, 1.40 |

`573ff2f9` also has the conversion of old folders. Only `parcels` was run on it, with `--hold 10`.

| Second series | `parcels`, `3e0d3305` | `573ff2f9` |
|---|--:|--:|
| All changes, s | 94.9, 56.0, 41.1 | 85.7, 48.7, 47.4 |
| First build, s | 13.7, 11.2, 10.4 | 16.7, 10.9, 9.7 |
| Thousand changes/s, steady | 47.9, 60.1, 59.9 | 75.2, 60.0, 60.1 |
| The same during the changes | 28.6, 60.0, 60.0 | 56.9, 60.0, 60.0 |
| Steady cores | 16.1, 13.8, 12.9 | 20.0, 13.6, 13.4 |
| Acknowledgement, steady, p50, ms | 115, 24, 22 | 66, 22, 22 |
| The same during the changes | 157, 48, 41 | 68, 45, 42 |
| Worst lag, s | 5.4, 2.4, 2.4 | 4.0, 2.7, 2.7 |
| Load, million rows/s | 0.94, 1.46, 1.67 | 0.78, 1.54, 1.58 |

A rate above 60,000 is writers catching up.

## Where a cost shows
The migrations' own seconds, from `history`, leave out starting the command and planning. These three changes each have a spot check.
We take it for the cause, but did not time it apart from the other fixes.

| Change | Old | New | |
|---|--:|--:|---|
| `parcels` 07, metadata | 0.09, 0.04, 0.07; 0.10, 0.10, 0.10 | 0.29, 0.34, 0.27; 0.21, 0.23, 0.19 | every run is slower than every old one |
| `parcels` 09 | 2.79, 0.97, 1.12; 1.31, 1.10, 0.33 | 3.21, 1.82, 1.93; 3.15, 0.91, 1.97 | slower in five pairs of six |
| Larkspur 05 | 2.82, 1.53, 1.47 | 2.73, 1.99, 1.89 | 0.4-0.5 s slower in the quiet pairs |

The check still overlaps only the build's last checkpoint. Finding its keys earlier, during the build, is the next thing to try.

## Each change's time to live, in seconds
```
larkspur 3e0d3305  2.33 1.41 1.58 3.29 4.68 2.59 1.84 1.08 1.22 2.49 4.07 7.18 3.32 2.56
         c0eff7df  1.38 1.21 1.67 2.98 4.21 1.56 2.70 1.16 1.14 1.75 4.66 5.37 3.07 1.82
         3e0d3305  1.03 0.81 1.00 2.16 2.42 1.35 1.06 0.73 1.24 1.22 2.30 3.17 1.84 1.20
         c0eff7df  1.24 0.80 0.92 2.36 2.98 1.56 1.19 0.73 1.17 1.34 2.47 2.54 1.83 1.11
         3e0d3305  1.33 0.90 0.89 1.93 2.56 1.98 1.58 0.72 0.80 1.09 1.98 3.59 1.85 1.29
         c0eff7df  1.05 0.81 0.85 2.41 3.09 1.65 1.24 0.77 0.96 1.32 2.31 3.51 2.24 1.01
parcels  3e0d3305  1.11 1.90 1.67  7.73 14.23 12.84 1.07 11.87 3.83 2.79 23.96 2.86
         c0eff7df  1.58 2.86 1.53  7.93 12.26 11.78 1.45 11.81 5.08 2.57 22.52 3.20
         3e0d3305  0.93 1.54 0.86  7.04  5.19  9.52 1.06  8.96 2.08 1.61 11.74 2.77
         c0eff7df  0.78 1.61 0.80  6.64  6.63  9.93 1.73  8.62 2.78 1.61 13.18 2.47
         3e0d3305  1.03 1.99 0.78  6.12  4.87  8.16 1.14  6.90 2.37 1.55 13.86 2.60
         c0eff7df  0.87 1.47 0.82  7.55  4.64  9.06 1.17  8.11 2.70 2.23 15.17 3.22
parcels  3e0d3305  1.82 3.73 2.21 10.13 12.47 17.39 1.73 12.74 2.57 3.79 24.35 1.94
         573ff2f9  1.11 1.83 1.19 10.19 11.54 11.92 1.08 13.07 4.38 5.38 21.57 2.44
         3e0d3305  0.94 1.69 0.76  5.56  5.28 11.35 1.09  8.72 2.04 1.67 13.83 3.08
         573ff2f9  0.91 1.99 0.92  5.93  4.25  9.47 1.15  6.30 1.77 1.94 11.95 2.17
         3e0d3305  0.82 1.64 0.81  5.80  3.29  7.34 1.05  4.65 1.22 1.45 11.71 1.32
         573ff2f9  0.76 1.42 0.73  5.64  4.42  9.63 1.15  4.77 2.88 1.17 11.88 2.91
```
