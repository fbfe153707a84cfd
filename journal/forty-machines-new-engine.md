# The new engine on forty machines

## The question
With lookups and run files, does work spread evenly over forty machines, and what is the next bottleneck?

One machine cannot say. With 160 shards on it, the fullest shard had 1.08 times the median's index values, but it holds only some 100M rows, and its nodes
share cores, disk and a loopback link. That hid the skew, the slow loads and the false alarms of `3e0d3305`. The run to compare with had a billion rows of `parcels`
on forty machines of 4 cores, and costs that grow with the square of the nodes show only at that size. So this run takes the same forty, and one for the client.

## The first run
Commit `ab716cda`, once. The machines had 16 GB each, in three zones, with `--shards 160 --memory 12g`, TLS and three replicas. They were 2 ms apart, behind tunnels
that took an eighth of their processor time. Their speeds differ by up to a factor of two, and three lost 20-40% of their time to neighbours. Eight ran a profiler for some or all of the time.
Twenty of them also ran the loaders.

| `parcels`, a billion rows, 60,000 changes/s asked | `3e0d3305` | `ab716cda` |
|---|--:|--:|
| Load, rows/s | 1.8M | 8.4M |
| First build, s | refused; 356 in five steps | 171 |
| Change 04, s | 194 | 7.4 |
| 05 | 127 | 67.7 |
| 06 | 171 | 47.2 |
| 08 | over 158 | 19.8 |
| 11 | not reached | 109.8 |
| All 12 | | 302 |
| Changes/s held during them | 22,000 | 32,600; 600 in the worst 10 s |
| Worst lag, s | not reported | **11.4** |
| Returns to a checkpoint, with no fault injected | 13 in 17 minutes | 16 in 12 minutes |
| Disk, median and fullest node, after the first build, GB | 6.3, 11 | 3.6, about 4 |

The totals and 738 invariants were right, and no read failed. `verify --sample 0.1%` was stopped after 100 s, before it had ended.

**Data spreads evenly, and time does not.** These were the bottlenecks, worst first.

1. **The limit on an epoch's size spiralled down.** An epoch took 300-600 ms whether it had 10,000 writes or 70,000, as each level waits for the slowest of forty. After one long epoch
   the next ones were cut to 10,000 writes, and took ten seconds to grow back, on machines that were 30% busy.
2. **Each stage waited for the slowest machine.** For about half of a large change the median machine was 25-35% busy, and one or two were at 97%.
3. **Lookups were 70% of a backfill.** With 160 shards, a shard's copy of `orders` is nearly as large as its facts. The copies no longer fitted the memory for loading them, so each fact was probed.
4. **Estimating took 5-9 s** for each of the three large changes.
5. **Noisy machines flapped** between slow and well, and each turn cost a return to a checkpoint.

## The second question
The first run broke the ten seconds, through barriers that are slow only between forty machines. Pacing, lookups, estimates and the moves of leaders have since been changed, and checked only in a model or on one machine.
Do writers now keep their rate there, and does the target's size, 3 billion rows, fit these disks and this memory at all? It takes the same machines.

## The second run
Commit `52da31d5`, once, with 3 billion rows and 100,000 changes a second. [The earlier benchmarks](earlier-benchmarks.md) have its figures. Three times the rows, under three times the writes
that were really taken, needed 418 s against 302. It fits: the fullest disk peaked at 15.6 GB.

What is left, worst first:

1. **The slowest machine sets the pace.** One lost 60% of its busy time to neighbours, and three others 38-50%. During the three large changes the median machine was 59% busy, stolen time included, and the busiest 95%.
   A machine that is two or three times slower is not called slow for long, and keeps its four shards. Two designs are untried: leaders in proportion to speed, now that a handover is cheap; and idle replicas that take pieces of a slow leader's scan.
2. **Writers fell behind for tens of seconds, and then caught up.** Epochs took 0.7-1.9 s beside a backfill, and writers are held once the lag is 3 s.
3. **One slow disk cost 21 s of the first build.** A checkpoint waited 10 s for it, the next never ended, and all shards went back. Seven other moves of leaders were handovers.
4. **A spare's third copy often failed:** about 1,100 transfers by the end of the first build. In 386 the spare's folder had been closed, probably as the coordinator discards it once the three placed replicas are current.
5. **Change 12 passed its bound on disk,** 951 MB against 340. Its ranking has few partitions, so the likely cause is several large ones on one node. The count allows for one.
6. **Loads stayed at 8.5M rows a second** with forty loaders in place of twenty.

## The third question
Do run files survive a real power cut, which drops what was not flushed, and what do a cut, a frozen coordinator and a lost zone cost in mid-change when each node has gigabytes?
On one machine a killed process keeps its page cache, and repairs cross no network. Fifteen machines are the fewest that have five voters, spares and several copysets in each of three zones.

## The third run
Commit `37b9eed8`, once: 15 machines as above, 60 shards, 300M rows and 37,500 changes a second. There was no run without faults to compare with.

| Fault | During | The change took |
|---|---|--:|
| A voter's power was cut, and it started again after 10 s | 05 | 27 s |
| The coordinator was frozen for 30 s | 06 | 41 s |
| A zone was cut off until the end | 11 | 82 s |

The totals and 456 invariants were right, and no read failed. The worst lag was 9.2 s, and the worst ten seconds got 5,476 changes a second. The zone's replicas were made again in under half a minute, which took
each disk from 3.6 to 5.5 GB. Then the power of all machines was cut under twelve writers, five seconds after a swap. All 781,400 acknowledged rows were there, and so was the new version.
`verify --sample 0.1%` found the first 25 views right, and was stopped after 100 s. After a second such cut the cluster was healthy in 7 s.

It also showed:
- One machine was at 95-99% throughout, while the median was at 25-60%. The first build took 93 s, and passed its bound of 90.5.
- A disk that needed 206 ms under a bulk write was called slow, and all shards went back to a checkpoint.
- Change 12 took 365 MB against a bound of 41.

## The fourth question
Slower machines are now given fewer shards to lead. Does that gauge see the way in which real machines are slow? Here it has met only a busy loop. It takes the same fifteen.

## The fourth run
Commit `1f5e9adf`, once, on fifteen other machines, without faults. The first build took 71 s and the changes 67 s; the rate was held, and the worst lag was 2.1 s.
The gauge did follow the busiest machines, but which those were changed every half minute, and one move waited 35 s for its turn. [The rule was fitted again](leaders-by-speed.md).
The machines differed, so nothing here says what the balancer gains.

Then all power was cut in the middle of a revert of change 11. The cluster was healthy after 7 s, and the migration ended, having read 22M of its 1,128M rows twice. All 274,600 acknowledged rows were there.

## The last question
Is the target met? That is stated for forty machines, and takes four loads of 3 billion rows, as a benchmark's traffic changes its rows: `parcels`, the same with faults, the same at 250,000 changes a second, and `larkspur`.
Two sets of forty take two each, side by side.

## The last runs
Commits `db96b0da` and `ef506977`; [the benchmarks](../docs/benchmarks.md#forty-machines) have the figures. They took 208 core-hours, and the two runs on fifteen machines 22.
The changes went from 418 s to 309, and the first build from 350 to 210. The machines differed, and shared scans came with the balancer, so neither's own gain is known.

- **The balancer had a cost that no model showed.** A minute after the zone was lost its replicas were being copied, at 200 MB/s a machine. Leaders were then handed over, and the first epoch took 7.4 s for 87,000 writes,
  probably as it read cold files. The loss itself had stopped epochs for 7.5 s. The benchmark gives no time for its worst lag, so either may be the 10.5 s. Leaders now move for speed only when all members are up, or all replicas ready.
- **The first build is now estimated ten times too long.** A migration that only scans no longer raises the learnt speed, as that had made one on fifteen machines pass its bound. Nothing else has taught a new cluster by then.
- **Change 11 went green for 24 views,** and read about 14 billion rows.
