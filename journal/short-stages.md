# A short stage should not last an epoch of writes

## The problem
On forty machines an epoch of writes took 1.5 to 3.5 s, and one without writes under 0.1 s. In [that run's timelines](results/parcels-3B-49354715-timelines.txt)
a stage of 36 rows and 0.04 core-seconds cost 3.0 s, because the epoch that started it also had writes. So did the last attach of most changes. Together that was 21 s of 260.
A rule let stages go first already, but gave way to any full epoch of writes, and there they were always full.

In the same run a backfill of 0.15 core-seconds lasted 46 s. Each node ran the scans with the longest chain behind them first, and the slowest node never ran out of those.

## What was done
| Change | Its own gain |
|---|---|
| While all running backfills are computed, or began a moment ago, epochs have no writes, even if a full one waits. Writes wait for that at most half of their own epoch's time, and 0.7 s | In the simulation, with epochs of 1.2 s and two stages: 5.5 s to 4.3, and the same worst lag (`BusyEpochsTest`). By the timelines about 10 s of the 21 on forty machines. **Not run there** |
| A scan of at most a sixteenth of the rows of the migration's longest goes first. Copies of under a thousandth of their room need no admission | By counts: it is computed before half of the long scan is read, where it was not begun (`ShortScansTest`) |

The other half of the 21 s is the rest of the epoch that is running when a long stage ends.
