# Credits for a node's cores

**Problem.** Each kind of background work had its own brake, or none. Planning, rehearsals, samples, spot checks and repairs ran at the epochs' priority, and took writers' rate
on small nodes. Backfills were braked where that helped nobody: on forty machines the mean machine was 36-48% busy during changes.

## What the old brakes cost a backfill
**`BackfillGate`** began no step from 0.8 s to 1.6 s into an epoch, on every node, whether that was computing or waiting at a barrier. These shares follow from the epochs' lengths.
Steps under way ran on for up to 0.15 s, so the loss was a little less.

| Epochs, back to back | The gate was shut |
|---|--:|
| Traced: change 11 of `parcels` on three nodes of one core | 4.4 of 21.3 s |
| 0.7 to 1.9 s, or 1 to 3 s, evenly spread, as in two runs on forty machines | 36%; 35% |
| Those of `FortyMachines` | 25% |
| Under 0.8 s, as nearly all are on one quiet machine | 0 |

Where a node is bound by its cores, little of that was lost, as the epoch used them. It was lost on the nodes that waited, which are those that now [borrow pieces](pieces-on-any-replica.md).
**No gain in time to live has been shown.** In `FortyMachines` a change took 25.5 s with the gate and without, also when the gate was timed from the sending of each order. Why it cost nothing there was not traced.
No run on quiet real machines was made.

**Grants** cost an unpaced migration nothing, as none were sent. A paced one got none during an epoch, and the next grant but one replaced what it had earned meanwhile. So it fell
below its admitted pace by up to the epochs' share of the time. That is from reading the code.

## Options
| | |
|---|---|
| A lower priority for all elastic work | Tried for planning, below. Work then gets about a quarter of a contested core even while epochs have time to spare. A thread cannot raise its priority again, so it cannot follow lateness |
| Epochs always first | Not built. Epochs that run back to back take any time that they are given: shorter ones are smaller, and cost more for each row |
| Hold whole steps, as the gate did | A step of 0.15 s that begins at a barrier runs on through the next levels |
| **Processor time, earned for each core that no late epoch is using** | Chosen (`Credits`). Elastic work pays every few milliseconds. The floor is the eighth that admission's bound counts on, and is one constant in both |

A generation's first epoch leaves no floor, for 10 s at most. `ScanPace` keeps `--cpu-share` on the node, from a rate in the epoch's order. Below feature level 6 each epoch brings only the rows earned
since the last, which is burstier and can be slower.

A thread inherits the priority of the one that starts it, so a pool that grew on a backfill's thread stayed niced. `Urgency` now starts all pools' threads from one that is not.

## What it gives, and what it costs
Change 11 on three nodes of one core, at 70% of the rate that each cluster had just held. One run each, on a crowded machine, where that rate varied by a factor of 1.7.

| | Offered | Taken | Lowest 10 s | Worst lag, s | Until the build, s | `apply`, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 37,600 | 79% | 33% | 7.8 | 28 | 49 |
| Credits alone, with planning at nice 5 | 27,100 | 99% | 76% | 4.3 | 70 | 77 |
| Planning at its own priority, with the write window and the day's other changes | 22,500 | 88% | 72% | 2.5 | 7 | 18 |
| The same, and a client without its garbage collector | 31,700 | 86% | 43% | 5.1 | 36 | 54 |

**On a full node, writers' gain is the change's loss.** In the second row the coordinator's core had no idle time, and planning had to live on the floor. It now keeps its priority until epochs are late; what that gains
by itself is not known. The last row misses the aim in the build's last seconds, when epochs keep both versions. They then took in 17,000 to 23,000 writes a second, with backfills at their floor. Admission does not count that time.

## On forty machines
In [that run](forty-machines-with-one-window.md) five robbed machines set the epochs' pace, and were up to 90% busy. Credits held little there: such a node's epoch kept about one of its four cores busy, so three counted as free.
Holding it to the floor whenever others wait for it was considered, and not built. Those machines lost as much time to their neighbours without elastic work (45-49%) as with it (47%), and they were also the ones for which each
stage of a backfill waited.

### Tried, and not taken: a crowded task counts as several cores
In [the fifth run](where-the-time-goes.md#after-merges-were-paced), the epochs' threads of the machine that held the writers ran for 0.35 s a second, and waited for a core for 1.11. Its backfill ran for 0.76.
So the question for real machines was whether its epochs get shorter if a task counts as the cores that it takes by the clock, and elastic work takes its least share at the barriers ([the patch](spikes/crowded-tasks.patch)).
One robbed machine is enough for that, so twelve ran `parcels` with the load that each of forty has, and all switched between the two rules every 8 s. It took 13 core-hours.

| In change 11; old rule, new rule | An epoch's threads wait, for each second that they run | The backfill's cores |
|---|--:|--:|
| A machine that lost a third of its time to neighbours | 1.8, 2.1 | 1.03, 0.80 |
| One on which a real-time loop took half of each core, for 23 s | 4.8, 4.6 | 0.68, 0.40 |

**It gained nothing, and cost that machine's backfill a fifth or more.** The threads wait for each other, for the transport and for the hypervisor, and hardly for a backfill at nice 5.
The run did show [what the window got wrong](write-window.md#work-that-does-not-depend-on-the-rows).

## Whole copies are paced by their bytes
After a lost zone, each node took in third copies at over 100 MB/s. The threads that credits hold used a third of a core for that, and the transport and the kernel over one more.
While epochs are late, `CopyPace` now gives whole copies what an eighth of the cores can move: 32 MB/s on four. One small chunk at a time, as for a node with a thin link, would tie their speed to the round trip, and was not built.

[One run of each](where-the-time-goes.md#a-dead-node-a-frozen-coordinator-and-a-lost-zone), on different machines, gave writers about 65% of their rate during the copies, against 45%. That is weak evidence.
The last copy began after 29 s, against 32, so they mostly still ran at full speed: with fewer writes epochs are on time again. Pacing by the writers' waits might do better.

## Lines and constants
| | Before | After |
|---|--:|--:|
| `BackfillGate`, `BuildPace` | 129 lines, 2 constants | deleted |
| `BuildDriver` | 169, 2 | 161, 1 |
| `Credits`, `ScanPace`, `ScanOrders` | | 243, 5 |
| `Urgency` | 93, 5 | 122, 5 |
| `CopyLimits` | 47, 2 | 47, 2 |
| In all | 438, 11 | 573, 13 |

So the code grew. One rule now covers seven kinds of work, where the gate covered one.

## Not done
- **Credits for the link and the disk.** Only a whole copy's receiver counts bytes. So `CopyLimits` stays: it bounds the copies that one source sends, and checks that a copy fits.
- Only an epoch's tasks count as prompt. Sessions, the log and the JVM's compiler compete by priority, and so does elastic code that never calls `giveWay`.
- Long scans still take turns on half the cores.
- The coordinator leads a full share of shards. With two shards a node, one fewer for it means three for another.
- Workers still serve `GRANT_SCANS`, for a coordinator of the last release. The simulation uses it to make a few dozen rows last.
