# A paced `GROUP BY` passed `--max-disk` (K46)

**Found by** an independent test of budgets (model-run). `b213ac10` has it too.

**How it showed.** 1M rows in 8,001 groups, at `--cpu-share 0.5%`, took 28 MB under a bound of 8.5 MB. Unpaced they took 1.1 MB.

**Cause.** A backfill saves a run each second, and each run had all the groups. The model knew that, but capped the runs by what scans send if each piece adds up 65,536 rows. A pace makes the pieces far smaller.
It also took all stages to last equally long, and keys to come at random, where a counter puts 1.6 times as many into a run.

**Fix.** The runs hold every row that is fed, up to all groups in each. A stage gets as much of the time as it has of the rows to read.

| Groups, at 0.5% | Took | Bound before | Bound now |
|--:|--:|--:|--:|
| 101 | 0.2 MB | not run | 1.2 MB |
| 8,001 | 29 MB | 8.5 MB | 52 MB |
| 200,001 | 42 MB | not run | 77 MB |

Merging a backfill's saved runs on the way would save the disk itself. We did not try it, as it changes what a failover resumes from.

**Cost.** Bounds on disk are wider for slow builds of groups.

**Test.** `KnownBudgetBugsTest.thePeakOfAPacedChangeHasARunForEachSecond`.
