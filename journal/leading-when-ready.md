# A node leads only when it is ready

**Problem.** On forty machines one reboot stopped all views for 40 s ([the bug](bugs/cold-node-stops-all.md)). The node was judged by proxies: 15 s of reading, 20 s of the coordinator's patience,
and 15 s with half its shards, whatever had come of any of them.

**Design.**
1. Each probe names the shards that are **due** to the node. It reads those in order, smallest file first, as far as they fit beside the shards that it leads, with no limit of time.
   It then asks the system what is really cached (`mincore`), and reports each shard as unread, in memory or on disk. That holds for any node and any move by choice, and not only for a new process.
2. `LeaderChoice` moves a shard to its best placed leader only if that is ready. Any other stays where it is, in a failover too. Only a lost leader's shards move, and not to a cold node.
3. Shards that are partly on disk come in a `Trial`: one, two, four. The probes already tell what the running epoch has cost each node. What passes both 0.75 s and twice the busiest other leader's
   is time that all have waited for. Under a tenth of 15 s earns the next step. Over a third, or one epoch of 3 s, takes the last step back, and the node rests for a minute, then two, up to 64.
4. A leader that had to take a shard unread reads it beside the replay.

| Option | |
|---|---|
| Read all replicas to the end | 1.4 s of lag in a trial, but two thirds of the reading is for shards that the node only follows, and pushes the others out where memory is short |
| Forecast the disk's load from rows written, and time random reads | Not built. Appends and hot keys touch few pages, so a node with six times its memory in state would never lead |
| Compare random reads with the present leader's | Not built. It would keep out a node with less memory, however light the traffic |
| Have the leader name its cached pages, as `pg_prewarm` does | Not built. It is the better way to warm a skewed load that does not fit; the trial now finds those pages by use |
| A call of its own to prepare a shard | Probes need no retry, and a new coordinator learns all from the first report |

Three nodes of two cores, with 4 GB of replicas each, on disks of 3,000 reads and 125 MiB a second. One run each:

| Worst lag, s | 0.6 | Now |
|---|--:|--:|
| A reboot, at 15,000 writes a second | 11.7 to 13.3 | 2.3 |
| A failover onto cold followers, at 12,000 | 13.7 and 14.7 | 5.6 |

With the rebooted node's memory capped, on a machine that was losing nearly half its time to others:

| Cache for 1,290 MB of shards; reads a second | What happened | Worst lag, s |
|---|---|--:|
| 600 MB; 300 | It took one shard, and lost it after 3.8 s | 8.9 |
| 600 MB; 100,000 | The same. Whether the disk or the crowded cores made that epoch slow was not traced | 7.4 |
| 1,100 MB; 3,000 | All was found in memory, so it had no trial of its disk. The JVM then grew, and pushed the files out | 20 |

So it was wrong to trust what is cached before the node leads. Shards that take over two thirds of the room now count as on disk. At two fifths of that size and speed, the three cases then gave 8.6, 3.0 and 3.4 s.

**Cost.** A return takes as long as the reading. A failed trial costs one stall of 3 s and a replay. Leaders are less even after a failover, until their best placed nodes have read. None of this has run on forty machines.

**What is left.** A stop, a slow node and a failover do not wait for the reading: see [how they land](landing-warm.md). Below feature level 7, only step 4 is taken.
A new coordinator forgets how long a node was to rest.
