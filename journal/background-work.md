# Checkpoints and compaction took as much as the epochs

**Problem.** On five machines of 6 cores, at 20M rows and 60,000 changes/s, a node's profile gave the shards 33% of its
CPU, compaction 26% and the writing of checkpoints 8%. An epoch whose longest path was 95 ms of CPU took 215-400 ms.
Each of its 12 rounds waits for the slowest of 30 threads, so any thread that takes a core from one shard delays all.

**Wrong guess.** We took the gap for skew between shards. Counted in CPU time for each level, the slowest shard had only
1.8 times the mean.

Three things were changed together, so their shares are not known:

- **Checkpoints go by what a replay would cost.** They were cut after each second of epochs, added up. But a replay is one
  long epoch, and that consolidates: 15,000 writes took 250 ms, 30,000 took 420 and 100,000 took 900. Adding the times to
  the power of 1.5 fits that. A saturated cluster, whose epochs take a second, cuts as often as before; this one went
  from one every 1.1 s to about one every 2 s. A graph that does not consolidate has more to replay than is reckoned, but only
  if its epochs are short, and never more than 5 s of writes.
- **Compaction merges at least 5 runs, and allows 14.** With 8 allowed and most taken by old, large runs, nearly every new
  file was merged with the growing newest one. The price is up to 14 filters to ask for an absent key.
- **Compaction runs at the lowest priority**, in the time that shards spend waiting for each other.

| One run each, on the same machines | Before | After |
|---|--:|--:|
| Cores busy, of a node's 6 | 3.4-4.0 | 2.9-4.0 |
| The shards' part of one node's profile | 33% | 47% |
| Lag in steady traffic, p50 / p99 | 692 / 1,559 ms | 495 / 1,031 ms |
| Change 04 / 05 | 13.9 / 6.5 s | 10.4 / 3.1 s |

Compaction comes in bursts, and the second profile, of 10 s, had almost none; other nodes showed 0-12% of their time at low
priority. Those machines were slow and noisy. [earlier-benchmarks.md](earlier-benchmarks.md) has alternating runs on a quiet one.

**A test had to change.** `EveryStepTest` strikes a scan only once a checkpoint holds a part of it. With fewer checkpoints,
and once column blocks had moved the simulated memory pressure, one roll-up of six pieces ended before any, so its fault was never injected and the test failed. Counting a fill's time
for more did not help. Its shards are now four times slower, so that the scan spans checkpoints; no assertion changed.
