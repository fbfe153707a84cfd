# Finding a slow node, and moving its work

**Problem.** Every epoch waits for every leader, and every checkpoint waited for every replica. A follower that ran 5% of the time cut
acknowledged writes from 53 a second to 5, with 9 to 44 s of lag, and the cluster called itself healthy. With one disk of five machines
capped, Larkspur's 14 changes took 432 s. The same node frozen outright cost 4.5 s, once.

## What to measure
| Option | Why not |
|---|---|
| Each node's time for an epoch | Shards meet at every level, so all report the slowest one's time. A hot shard would look like a slow node, wherever it was moved. And a node that has lost its work has no time to report |
| The round trip of the coordinator's probes | Blind to disks. If the coordinator is the slow one, all look alike |
| The kernel's figures for pressure and steal | Linux only, high on any node that is merely busy, and blind to a stopped process |
| The same small tasks on every node, compared with the other nodes' | Chosen. It costs 2% of a core and four small flushes a second |

Only the last was built. A node times arithmetic, a flush, and a round trip to the quicker of two peers, so a slow peer does not taint it.
[docs/slow-nodes.md](../docs/slow-nodes.md) has the thresholds.

## What failed
- **The arithmetic was too short.** Linux gives a thread that wakes one tick, 4 ms, whatever the load. With twenty busy loops on each
  core, 3.7 ms of work took 16 ms, and 9 ms took 212. With three of the node's own threads on each core, 9 ms took 53.
- **All busy, and still a move.** In simulation, nodes that were all slow recovered one after another, and the last was blamed. A node is
  now compared with the others' peak of the last 10 s. With all links slow, the coordinator's own report came first, and it blamed itself.
  A suspicion now needs later reports from most others.
- **A coordinator that runs for 60 ms every two seconds** took five such turns to judge itself, 9.8 s in simulation. It now does in each
  turn all that the reports allow.
- **A clogged link holds up its own report.** The audit found such a node after 7.5 s. A report that is 3.5 s overdue now counts by itself.
- **Clients are work too.** With the coordinator's link at 10 Mbit/s its shards moved within 4 s, and the benchmark failed all the same:
  a fifth of its connections, and every `apply`, went through that node, behind its own catching up. Now the node tells its clients,
  and fetches in small pieces. Closing their connections was rejected, as a client that knows one address would have no service at all.

## The third copy
A checkpoint needs two hosts. Returning at the second copy would leave some replica behind nearly always, and `healthy` would flicker, so it waits
400 ms more. A follower that missed one checkpoint used to be sent the whole shard, so replicas now keep hard links to the files that another has missed.
A node whose disk had been capped through 35 s of 60,000 changes/s was healthy 15 s after the cap went, without one whole copy.

Sending only the missing RocksDB files cannot work, as each replica compacts by itself. Keeping the links always would cost disk for nothing.

## Measured
Five machines of 6 cores, Larkspur with 100M rows at 60,000 changes/s, single runs. The fault begins a few seconds before the first change, except
in the first case, where it came during the seventh. Three builds were used, as other work went on; the last has the bulk build, and was not run
without a fault. The aim was a lag under 10 s, and at most twice the usual time plus 10 s. The [raw results](results/slow-nodes) are kept.

| Build | Slow | All 14 changes, s | Worst lag, s | Worst acknowledgement, s |
|---|---|--:|--:|--:|
| `aa83f4d` | Nothing | 27.2 | 2.5 | 0.7 |
| | A follower's disk: 100 operations and 3 MiB a second | 40.9 | 4.1 | 3.5 |
| | The coordinator's disk, likewise | 46.4 | 5.2 | 3.2 |
| Shortly before `b6bdc7d` | Nothing | 40.2 | 2.7 | 0.8 |
| | The coordinator's link: 10 Mbit/s | 52.0 | 6.2 | 25.4 |
| | A follower's link: 200 ms, and 2% lost | 59.9 | 4.4 | 4.2 |
| | The coordinator has half its cores: **not found** | **98.7** | 4.3 | 2.3 |
| `b6bdc7d`, with 9 ms of arithmetic | The coordinator has half its cores: **not found** | 68.4 | 4.2 | 1.9 |
| | The coordinator has a sixtieth of its cores | 58.9 | 9.8 | 9.2 |

Half the cores was an accident: the scheduler gave 120 busy loops of one session one share. It is a miss all the same. Twice as slow is within
what machines of one kind differ by, so no threshold that ignores a busy cluster finds it; sharing shards by speed would. The 9.8 s leaves no
slack, and was not measured again after the coordinator was made quicker to judge itself. The acknowledgement of 25 s is put down to a client on the capped node.

With one follower of three stopped 95% of the time, on one busy machine, lag was 3.8 and 5.9 s, and 34 writes a second were acknowledged.
A third of the writers were on the slow node. With a load average of 100 to 160 on its 32 cores, lag was 9.3 and 7.0 s. At that load there was one false
alarm: a node that had just started empty counted as slow in its network. It led nothing yet, so nothing moved, but `healthy` came late.

The audit was clean with a slow disk, a stuttering coordinator and a slow link; the longest wait to see a write was 5.4 s. An earlier run, with huge
loads as well, failed checks on reads made while such a load was applied, the first of them before any fault.
