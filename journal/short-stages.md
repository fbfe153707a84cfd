# A short stage should not last an epoch of writes

## The problem
On forty machines an epoch of writes took 1.5 to 3.5 s, and one without writes under 0.1 s. In [that run's timelines](results/parcels-3B-49354715-timelines.txt)
a stage of 36 rows and 0.04 core-seconds cost 3.0 s, because the epoch that started it also had writes. So did the last attach of most changes. Together that was 21 s of 260.
A rule let stages go first already, but gave way to any full epoch of writes, and there they were always full.

In the same run a backfill of 0.15 core-seconds lasted 46 s. Each node ran the scans with the longest chain behind them first, and the slowest node never ran out of those.
