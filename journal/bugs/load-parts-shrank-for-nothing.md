# On overloaded cores a large load all but stopped, and migrations waited at 99%

**Found by** an independent test (model-run), as a lead: under hot rows and repeated `COPY`s of 150,000 rows, two migrations stayed at 99% for 150 s. That run left no logs.
The simulation shows the same once every epoch takes 2.5 s, so this is the likely cause, and not a proven one.

**Cause.** A migration ends only after the large load that is under way. A load's parts shrink while they take over 0.8 s, and at least two fifths of an epoch were always put down to their rows.
So once any epoch took 2 s, whatever its rows, parts fell to the least size of 100. They were then all alike, and nothing could show that size was not the trouble.

**Options.** The figures are from a model of the rule alone: a load of 150,000 cheap rows, epochs of 2.5 s with a noise of 35%, and the median of nine runs.

| Option | The load takes | |
|---|--:|---|
| Before | 3,959 s | |
| Let the rows take two thirds of the estimated fixed cost | 3,952 s | Noise spoils that estimate, and it fades at the least size |
| Let them take all of it, and alternate the least part with a smaller one | 170 s | With costly rows one epoch took 25 s |
| After three slow parts, a probe of 10 rows. Rows may take 0.8 s more than that, and grow by half at a time | 248 s | Chosen. With costly rows the longest epoch was 15 s, and 10 s before |

**Fix.** `PartSize` does the last.

**Cost.** While parts take over 1.2 s, every fourth epoch moves next to nothing of the load. With slow epochs and costly rows, an epoch is about 0.8 s longer than it was.

**On real nodes.** Two clusters of three ran side by side on four cores, and were frozen for 300 ms of every 320. Without the fix, a load moved 2,011 rows in 126 s, in parts of 100. With it, 21,166 rows in 136 s. That was a single run.

**What is left.** In that run the fixed cluster also moved only 1,100 rows in one stretch of 65 s. It was not traced. Parts do stay small while they take over 0.8 s longer than a probe, whatever the cause: `PartSizeTest`'s last case, which is expected to fail.

**Tests.** `EndlessLoadsTest` and `PartSizeTest`.
