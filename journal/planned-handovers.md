# A planned stop is a handover

**Problem.** SIGTERM was a crash, and moving leaders back was another: each abandoned the generation, replayed the log, and cost backfills their open ranges. Reads waited meanwhile.
So leaders did not move during a backfill at all, or at the full rate if a save took 6 s.

**Design.** A generation that ends by choice ends at a checkpoint that holds all its work.
1. Scans finish their pieces and begin no more, and the ranges are saved. Writes go on.
2. One checkpoint takes the bulk beside the epochs. They pause only for a second one, of what they did during the first.
3. A coordinator that is stopping hands over the Raft lead at that moment, so that there is one new generation and not two.
4. Snapshots outlive their generation. Each node reports the shards of the latest epoch that it has, so any coordinator can send reads there until the next is published, for up to 2 s.
5. The node exits once no read pins an epoch of it.

A pause costs all views what a save takes, and a node that leads nothing costs only its share. So leaders move back at once if the last save took under 0.5 s, and accept a second more for each five that they have waited, up to 6.5 s.
That replaces the holds on writers before a move, and `FailoverAtFullRateTest.soTheyDoIfItTakesTwiceAsLong` now passes.

Three processes on three cores, with 3 million rows and 2,500 changes a second, in one run. The longest statement of a client of another node, in seconds:

| | Read | Insert | Update by key | `FLUSH` | The stop took |
|---|--:|--:|--:|--:|--:|
| A backfill, and no restart | 0.07 | 0.09 | 0.13 | 0.15 | |
| A node stops during it | 0.04 | 0.09 | 0.11 | 0.27 | 2.5 |
| It takes its shards back, during it | 0.25 | 0.30 | 0.31 | 0.49 | |
| Another stops | 0.05 | 0.07 | 0.14 | 0.38 | 1.2 |
| The coordinator stops | 0.27 | 0.30 | 0.37 | 0.69 | 2.2 |
| Those two take theirs back | 0.22 | 0.10 | 0.20 | 1.07 | |

No statement failed, and no row was read twice. Before, on five nodes with Larkspur, a restart stopped reads for 3.1 s and failed four. `FLUSH` misses the aim of 0.5 s, above all when a JVM runs its first epoch.

| Rejected, on paper | |
|---|---|
| Move only that node's shards, within the generation | The routers, the exchange and every running shuffle would have to change leaders in flight. The pause would still be one save |
| Go on during the last save, and replay | The replay takes as long as the pause does, and its work is done twice |

**Slow nodes.** On 40 machines with no fault injected, a processor's canary took 70-93 ms against 11-16 seven times in 12 minutes, in bursts of stolen time, and each cost two generations.
Within twice the mark, a processor must now stay slow for 5 s, and then hands over. The same rule for the network failed `BusyLinkTest`, where a capped link must be found in 5 s, and was taken back.

**After a crash** a `SELECT` that is alone in its transaction is run again if it has produced no row, and no byte of it has been sent. To its client it is a read that began later.
At first a scan that had had a row from a living node still failed, and that was nearly all of them: four readers of four in each kill and pause of `failures.py rolling`.
So the first 200 rows are now held back, but only if the client has asked for all rows. One that asks for a single row might otherwise wait for a whole scan.

**On saturated cores** it is much worse. With five nodes, Larkspur and a compiler on three cores, `failures.py rolling` saw stops of 3-6 s, reads that waited 2-5 s in each restart, and one `40001` in five restarts, which was not traced.

## A cold node
The limits of time below have since been [replaced](leading-when-ready.md).

In that probe, with five nodes on three shared cores, the first epoch after a handover took 0.9-1.9 s on warm nodes, and over 4 s if one had just started. The next epoch then had four times the writes.

So a process reports that it is cold until it has led. The coordinator sends it the live dataflow, and it runs ten epochs of made-up rows in the rehearsal's sandbox while its replicas catch up.
Leaders move back when that ends, or after 10 s. A failover does not wait for it.

| A restarted node takes its shards back | First epoch, s | From its first report until it leads, s |
|---|--:|--:|
| Cold, three restarts | 4.2, 4.5, 4.2 | 5.3, 5.1, 5.7 |
| Warmed up, two restarts | 2.2, 2.7 | 16.2, 11.7 |
| The same in a later, whole run, seven starts | 1.3-3.2 | 11-13 |

There the warm-up got a sixth of a core, and was cut short every time. In the first, the node was also called slow for 13 s, perhaps because of it.
Running on the replica's own files would also warm the code that reads them, but needs a writable fork of a follower's state. That was not built.

In the whole run the worst lag was 6.0 s, and no statement on another node failed. A restart of all six nodes still took 33 s, of which the first epoch was 9.

## On fifteen and forty machines
**A busy disk.** In two builds with no fault, one node's flush took 206 ms and 500 ms, against 8 and 4, and all shards went back to a checkpoint. The second cost 21 s, as two saves had waited 10 s each.
Both disks were well within two seconds of losing their work. A slow node is sent no replicas' files, which is two thirds of what it writes, and no epoch waits for its flush.
So within twice the mark a disk now has 5 s to recover, and within five times it has 10 s to hand over. A disk that hangs passes both marks within a second.
A disk that stays between them, and needs over 3 s for a save, now costs up to 10 s more than before. None of this has run on real machines; `SlowNodesTest` has the two figures.
Counting a checkpoint without its leader's flush would end the wait for the save too. It was not built, as a leader must hold the parent of its next checkpoint.

**An empty page cache.** A node took its shards back after a power cut, and the coordinator was frozen 5 s later. A write took 9.2 s to show:

| | Seconds |
|---|--:|
| Waiting for an epoch on the cold node | 2.1 |
| Its own epoch, until the freeze; and the election | 2.7 |
| Starting the generation | 0.5 |
| The replay, in which that node read 1.5 GB | 3.3 |

Epochs had taken 0.85 s before that node led. So the warm-up now also reads the replicas' files, smallest first, as far as memory is free and for at most 9 s. What that gains has not been measured.

## Warming up on the node's own rows
**Problem.** With three nodes of one core at 70% of capacity, a node's return stopped acknowledgements for 6.3 s, longer than its death had. The warm-up had taken 11 s, but
its 1,967 changes only load classes: no loop over rows runs often enough to be compiled, and it has no exchange, seal or file. The first real epoch took 4.8 s for 18,000 writes.

| Option | |
|---|---|
| More made-up rows | Their values come from seven for each column, so that joins meet. Thousands of them make hot keys and huge joins. Not built |
| Real epochs on a fork of the replicas | A node of a large cluster holds few shards, and what it sends to the others has nowhere to go. Not built |
| Taking the shards back one at a time | Each step is a handover, and the first still has all the interpreting. Two steps were added later: see below |
| **Two engines on the heap, fed 2 MB of the replicas' base rows** | Chosen (`Practice`). It inserts, updates and deletes them, with exchanges and checkpoints, for three passes or 15 s |

Its epochs of 11,500 changes took 3.9 s at first, and 0.7 to 1.3 s at the end. One run of each, on a crowded machine; this practice had 20 s.

| | Before | After |
|---|--:|--:|
| The first large epoch | 4.8 s for 18,000 writes | 2.9 s for 64,000 |
| For each write | 265 µs | 45 µs; 30 when warm |
| Worst lag, s | 7.9 | 5.0 |
| Longest wait of a read, s | 2.9 | 0.2 |
| Longest gap in acknowledgements, s | 6.3 | 2.8 |
| From its first report until it leads, s | 12 | 21 |

The gap of 2.8 s was no longer the return's: there were as long ones before the node led. The price is a slower rolling restart, by up to 10 s a node.
A node with fewer than 2,000 rows, or with an empty disk, still takes the made-up rows.

**Half its shards first.** The practice alone was not enough: with 15 s of it, and the write window, the first real epochs still took two to four times as long. So while epochs take over 0.5 s, a node leads half its shards
for 15 s, unless another is away or slow. One run each; the client's own collector stops it for a second or two now and then.

| | Offered | First epoch | Lowest 10 s | Longest gap, s |
|---|--:|--:|--:|--:|
| All at once | 22,300 | 2.4 s for 15,000 | 58% | 2.0 |
| Half first, for 10 s | 18,400 | 0.8 s for 16,000 | 76% | 2.6 |
| For 15 s | 18,200 | | 78% | 2.2 |
| The same, and a client without its collector | 29,400 | | 92% | 1.6 |
| With two small epochs first, as below | 29,600 | 2.4 s for 16,000 | 62% | 2.5 |

So the aims of 70% and 2.5 s are met in some runs and missed in others, and that of 1 s in none. Only the second run was watched through its second handover, whose first large epoch took 2.0 s for 43,000 writes.

A practice keeps its stores on the heap, so it begins with two small epochs, and stops before they could take a sixth of that. Seven small epochs used up most of its 15 s,
as a cold one takes a second whatever its rows: it made 35,000 changes where it had made 100,000, and the lowest 10 s were 55%.
