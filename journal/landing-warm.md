# A failover lands warm

**Problem.** Each of forty machines leads four shards of 1.2 GB, follows eight, and can cache about 7 GB. At 60,000 changes a second a shard makes some 3,000 lookups a second
(judged from the reads in [the lost zone](bugs/failover-lands-cold.md), and not counted). An ordinary cloud disk gives 3,000 reads and 125 MiB a second. So one cold shard takes a whole disk, and reading it in order takes 10 s.

## Design
1. **Read around.** While a shard is taken over, a lookup that misses reads the aligned 40 kB around it. That uses both limits of the disk at once, and reads only files that are in use.
   Each thread has eight such reads under way, so that a flush of the log waits behind few. The reading in order fills the gaps, without the kernel's 8 MB of read-ahead. Backfills wait for the end, and merges and third copies give way.
2. **Standbys.** A leader counts the lookups in each file. Replicas have the same files, so followers ask for the counts every 5 s, and with `mincore` know how many lookups a second they would miss.
   One follower of each shard reads the busiest files, into what its own shards' used files leave of four fifths of the cache. It reads 32 MB/s at most and 8 MB/s in the long run, and nothing during a backfill.
3. **Takers are chosen by those misses,** added up for each disk. The coordinator may take one, and a new coordinator keeps its own until others have read them.
4. **Leaders take turns within a [copyset](copysets.md),** and are evened along the shortest chains. Before, the loss of 29 of 40 nodes left two shards to one partner; now that of 4, or of 8 while the coordinator leads nothing.
5. **The price of a cold replay** brings checkpoints forward, to one a second at most. It holds no writer.
6. **A replay's limit of steps** grows with the epochs that it repeats.

## Measured
Three real nodes of one core each. Shards of 280 MB on disks of 690 reads and 29 MiB a second, so times are those of 1.2 GB on a cloud's disk. Only reads are capped. Each survivor takes one cold shard, with 1,000 lookups a second.
One run each, on a busy machine. The age of the checkpoint varies, and is worth a second or two.

| Worst lag, s | A node is killed | All restart cold, from when they serve again |
|---|--:|---|
| Reading in order beside the replay, as before | 11.1 | They served after 45 s, and then called a node slow. A build shared the cores, so this is no fair figure |
| Reading around, with a whole batch under way | 7.3 | 3.2; they served after 34 s |
| With eight under way | 4.8 | 5.1; they served after 26 s. Writers had 45% in the first 12 s, and then nearly all |
| With a standby that had read most of the shard | 3.0 | |

`ColdMachines` simulates twelve of the forty. All of a shard is equally busy in it, which is the worst case. No standby has read anything. Three moments between checkpoints:

| A machine loses its power | Worst lag, s | Writers' lowest rate | Cost without a fault |
|---|--:|--:|---|
| Reading around, with the old placement (one moment) | 15.0 | 5% | |
| One shard to a disk | 8.9 to 10.0 | 48 to 59% | |
| **And earlier checkpoints** | **8.9 to 9.5** | **52 to 61%** | 17 checkpoints for 11 |
| The write window holds writers by the cold price instead | 8.9 to 9.6 | 36 to 44% | None before it, but three tenths of the rate afterwards |
| Both | 8.9 to 9.1 | 45 to 47% | 17 for 11 |

A process that is killed is noticed 3 s sooner: 6.7 to 7.7 s, and 73 to 100%. After a restart of all, the lag is 6.3 to 7.3 s, and writers have 23 to 33% at worst, and all within 40 s.
Holding writers lost ([the patch](spikes/cold-price-holds-writers.patch)): a checkpoint takes a second or two whatever the rate, and the price must assume a slow disk, since a test shows only its burst.

## On forty machines
At 60,000 changes a second, a reboot on a capped disk gave a lag of 2.3 s at the full rate. With all disks capped, one machine's death gave 10.0 s and 45% of the rate.
**A minute later the third copies began, and the lag rose to 29 s.** Four nodes each served two or three at 75 to 190 MB/s through their caches, and the receivers wrote 50 to 90 MB/s. Leaders then read at random, one was called slow, and its takers after it.
The copies' pace began only once epochs were late, and only at the receiver. The simulation has no such cost of a copy.

Now the source of a whole copy reads without read-ahead, and drops what it had to fetch. While it leads shards under traffic, it takes 32 MB/s of its disk for all such copies together.
A receiver that leads drops what it has flushed, and keeps to its pace whenever its lookups have missed in the last 10 s. A leader reads further shards at 32 MB/s.
With that, and a change to how cold takers are judged, the same fault gave 3.5 s at the full rate, in one run. The two were not measured apart.
Three copies of 1.1 GB from one cold source should take 100 s. That holds for a second copy too, as the source cannot tell them apart. Which shards are due to a node can still change several times in a few seconds.

## What cannot be met
**A lost zone in a large change, with such disks on all machines: 16 to 17 s** in the simulation. Each disk gets two cold shards, and memory has no room for standbys beside two copies of the graph.
A write may be a second old, the loss takes 3.8 s to notice, and the last checkpoint lacks at least 3 s of writes. Those are 18,000 lookups in 15,600 stretches of 40 kB, or 5.2 s, and barriers add 0.5 s.
That is 10.5 s for the first write, before any that were accepted meanwhile. It takes a faster disk, more memory or a lower rate.

After a restart of all, four cold shards need four disks' worth of reads. So writers begin at a quarter of their rate, less the barriers, and 30% is borderline.

## Not built
| Option | |
|---|---|
| Sets of three shards | Every loss then gives one shard to a disk, but three lost nodes lose a shard in 0.61% of cases, for 0.36% |
| End a replay's first epoch at the published point, and give it no limit | It adds barriers to the lag in every failover |
| Hold answers once a leader's probe is a second late | By the same sum about 13 s for the zone, and under half the rate for one machine |
| Have a stop wait until the takers have read | A handover has no replay, so reading around should do. Not measured |
| Keep the counts through a restart | Reading around finds the used files by itself, and the order follows within a second |

**Cost.** Founding sets are 36 for 33 on three hosts. A cluster keeps its old sets. Every 5 s a follower makes a call for each shard, and samples each used file with `mincore`, which was not timed. Nodes on one machine each take its memory for their own.
Use is counted by file, so a busy range of a large file is not singled out. Standbys and the choice of takers need feature level 7.
