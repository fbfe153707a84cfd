# Slower machines lead fewer shards

This was deleted once [followers could scan pieces](pieces-on-any-replica.md).

**Problem.** Every epoch and every stage of a backfill waits for the last node. On [forty virtual machines](forty-machines-new-engine.md) the median was 59% busy and the busiest 95%,
and on fifteen one was at 95% throughout. Each led four shards all the same.

## What to measure
| | |
|---|---|
| A node's time for an epoch, or how busy it is | A hot shard would look like a slow machine, and be passed round for ever |
| The processor's canary | It waits behind the node's own threads, so a node that is relieved seems to have recovered |
| **What the machine could compute for the node** | Chosen: its cores, less stolen time and other programs', over the time of a sum in slices too short to be interrupted. It is blind to slow memory |

Processes on the same cores share one figure, so five nodes on one machine never move. The verdict "slow processor" stays: it finds pauses, swapping and garbage collection in 5 s, and this finds none of them.

## Two designs, in a model
`spikes/uneven-machines` replays each machine's recorded busy time through the real placement and balancer. A node's time is its shards, plus 0.4 of an even share for its replicas and clients:
two nodes that led nothing for a while were about a third as busy as with four shards. A move costs 3 s. The ranges are for speeds averaged over 30 or 70 s,
and for a gauge that sees all of a machine's slowness or only its square root.

| Seconds | Forty | Fifteen |
|---|--:|--:|
| As recorded | 340 | 240 |
| If any work could run anywhere | 201-205 | 138 |
| Idle replicas take pieces of scans, at no cost. Scans are 30-50% of a node's work | 224-256 | 142-169 |
| Leaders by speed, with foresight and free moves | 233-246 | 159-160 |
| Leaders by speed, the first rule: all speeds believed, a gain of 1.2 for 10 s, a move a minute | 291-329 | |
| A lead over the median counts by its square root | 290-327 | 178-205 |
| A lag counts to the power of 1.5, with a gain of 1.35 for 5 s, and two moves a minute | 290-321 | 178-190 |
| Even shares return only after a minute | 287-306 | 178-190 |

**Pieces would be better, and were not built.** They need no prediction, and a profile has scans as 45% of a node's time and 92% of its backfill's. But a follower has no open state, and lacks the runs of the snapshot that are
still on the leader's heap. Ranges are saved by one cursor for each shard. And each helper would first load the shard's copies, which the model leaves out. Moving leaders needed only the handover, which was tested already.

**Wrong guess:** that a slow machine stays slow. Speeds change by the minute, so most of the gain with foresight is out of reach.

## On fifteen machines
One run, with the third rule, and none beside it without, so it shows no gain by itself. The gauge followed the busy times. Two of five moves went back to even shares and gained nothing, and the machine
that held up the first build, with 31% stolen, was relieved only after it. Replaying that run's own gauges, without the cost of moves:

| Of 248 s | Seconds | Moves |
|---|--:|--:|
| That rule | 245 | 4 |
| Even shares return only after a minute | 231 | 2 |
| Stolen time counts to the power of 1.5 | 221 | 4 |
| Both, as now | 217 | 4 |

These constants were fitted to the same recordings that judge them. A handover in mid-build may have cost 5 s there.

## On three processes
Each had one core and four shards. A view of 12M rows was built again and again, and then a busy loop shared one node's core. The medians of one run each, in seconds:

| | Without the loop | With it |
|---|--:|--:|
| Even shares | 1.7 | 3.1 |
| Leaders by speed | 1.9 | 2.0, once two shards had moved, 24 s after the loop began |

## What is left
- Five shards on four threads take two rounds in each level of an epoch, which the model leaves out.
- Scans and sorts use all of a node's cores however few shards it leads. The last merge of a backfill has one thread for each shard, and was 0.5% of a node's time.
- A new coordinator begins with even shares.
