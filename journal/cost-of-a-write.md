# What a live write and an epoch cost

## The problem
Five nodes took 10-11 of 32 cores for 60,000 changes a second of `parcels` or `larkspur`. The target is 6. On 40 machines an epoch took 300-600 ms whatever its size.

Figures for 32 cores are from a quiet machine, with five nodes, 30 shards and 10M rows, over 15 s that began 30-45 s into the traffic. **Each is one run,** and old and new alternated.
The others are from five cores of a machine at a load of 30 to 140, where only processor time that was measured side by side means anything.

## Where it goes
| Cores, `parcels` | 60,000 a second | 250,000 |
|---|--:|--:|
| Epochs | 3.0 | 10.5 |
| Merges and checkpoints | 0.4 | 1.9 |
| Sessions, coordinator, log and transport | 2.3 | 3.6 |
| Scans, for 130 reads a second | 0.3 | 0.4 |
| JIT, which had not settled | 0.6 | 0.6 |
| GC | 0.1 | 0.4 |
| **All** | **6.9** | **17.5** |
| An epoch, ms | 133 | 290 |
| Lag, p50 / p99, ms | 416 / 672 | 540 / 950 |

**The target of 6 is missed.** 250,000 a second was held for 90 s; ten minutes were not run. `larkspur` takes 7.5 cores, of which the JIT has 1.1.
The third line hardly depends on rows. It comes of 160 transactions and 130 reads a second, which cause most of 44,000 switches of threads a second.

**The roofline.** A write looks up 32 keys in 4.3 runs each, reads 13 blocks, and allocates 45 KB. That is roughly 1,200 cache lines, or 7-11 µs at the 6-9 ns for which this
machine overlaps misses. The shards take 42-50 µs. Probes are under half of that, and no method has over 4% of an epoch.

## What each change gained
| Change | Before | After |
|---|--:|--:|
| A probe copies 32 blocks under one lock, and searches a column at a time; a settled index is probed once; routing hashes by column. Time in probes, side by side | 19.3 s | 16.9 |
| That, and the launcher's new flags, which came at the same time. Cores; the first figure is at 20M rows and earlier in the run | 10-11 | 8.8 |
| Epochs of 500 ms under heavy traffic, with a fork-join pool and our own `munmap`. Cores; the first run had a busy host | 8.8 | 7.1 |
| The same on `larkspur` | 9.4 | 7.6 |
| What that costs: lag, p50, ms | 290 | 435 |
| A pool whose caller wakes each thread, in place of that one, with the next three lines. An epoch, ms | 152 | 133 |
| One request for each node in a short scan, and a cache of decoded flows. Cores of sessions, transport and scans | 1.81 | 1.66 |
| Leading text columns are searched once for the keys that share them. Probes of `nexmark`, side by side | 4.0 s | 3.2 |
| Runs on the heap are merged only once reading them has cost as much. Those merges and the checkpoints' of `nexmark`; `parcels` gains nothing | 4.5 s | 3.5 |

## Many shards and nodes
Three nodes of two cores took 200 rows a second of `larkspur`, on five cores that were free at the start. The aim is that 256 shards take at most twice the epoch of 16. **The median meets it, and the mean does not.**

| After the changes below; one run each | 16 shards | 256 |
|---|--:|--:|
| An epoch on a node, median / mean / worst, ms | 56 / 59 / 111 | 88 / 132 / 544 |
| Its processor time there, ms | 32 | 66 |
| A checkpoint, ms | 89 | 462 |
| First build, 100,000 rows, s | 10.5 | 28.5 |

| Cause | Change | Before | After |
|---|---|--:|--:|
| Closing a shared `Arena` is a handshake with every thread, for each deleted file | `mmap` and `munmap` through the C library. Our own lock already kept readers out | 15% of the nodes' time | under 2% |
| A thread for each save, download and install | They take turns | 391 threads | 179 |
| Empty messages were the barrier of a round | A node that has nothing for most peers tells one hub, which tells them. Messages of a quiet round of 40 nodes; counted, and not timed | 1,560 | 78 |

Checkpoints are what is left: 2-3 core-seconds each at 256 shards, mostly in making and flushing a file and a manifest for each replica. One file for all of a node's shards would end that.

## Graphs that nobody tuned for
On the shards' threads, a write costs 24-29 µs in `nexmark`, and 10 in a freight graph of 21 views with `DISTINCT ON` and rankings, for which we made up the traffic.

| An update of row 1, where skewed references point, and a read; 3M rows, the median of five, s | `3e0d3305` | Now |
|---|--:|--:|
| A shipper's discount | 0.28 | 0.23 |
| A tariff's fee | 2.99 | 0.88 |
| A service's fuel rate | 1.90 | 0.48 |
| Whether a district is remote | 0.16 | 0.11 |
| A shipper's account manager | 0.03 | 0.05 |
| A depot's region | 0.03 | 0.03 |

At 500,000 rows on overloaded cores, the same six took 0.26, 1.36, 0.61, 0.14, 0.08 and 0.06 s in the release, and 0.21, 0.65, 0.35, 0.15, 0.07 and 0.05 now. The last three differ only by noise.

## What failed, and wrong guesses
- **Affinity.** The slowest shard of each level needs 55 ms in all, but the levels take 90, as threads that wake together often share a core. In a small test on busy cores, pinning them while they
  sleep cut that by 30%. On 32 cores, a share of the cores for each thread (commit `d945de12`) gave epochs of 142 ms against 133. One core each gave 121, but took 0.2 cores more, and needs to know of other nodes on the host. Neither stayed.
- One network thread in place of four saved 0.1 core there, and nothing in the total.
- I expected a third from tighter probes. Touching every cache line of a block ahead only moved the time from the copy to the touch.
- I expected that stores which lie beside their sources would need fewer barriers. In `parcels`, the longest path has a real exchange at each of its nine levels.
- The parallel collector saved only about 3% of a node.
- The fixed cost of a store and shard is as flat as the rest. With 160 shards a write costs 80 µs against 40, and with tiny epochs no method has over 3%.

## What is left
- A read's roll call asks all voters, where a majority would do. Jackson is 7% of a node, a third of it in reflection, less what the cache of flows saves. `FlowReader` compiles its flow for each shard.
- Two sources of one epoch often look up the same facts and copies, which is a tenth of the probes' time.
- An idle shard still flushes a manifest at each checkpoint.
