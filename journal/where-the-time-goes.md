# Where the time goes on forty machines

## The questions
[The last run](forty-machines-with-one-window.md) took 260 s for the 12 changes of `parcels`, and did not hold the rate. Its timeline names only each stage's busiest node.

1. How far is that from what the machines could do, and is the rest computing, waiting or a long tail?
2. Do the two fixes since then give writers their rate? If not, which node's work holds them, and is it work that fewer rows would lessen?

The slowest of forty sets each barrier, and copies grow with the shards, so a smaller cluster would not tell. The run has forty machines of 4 cores and one for the client, 3 billion rows and 100,000 changes a second.

## The method
`scripts/record-machine` samples each machine twice a second: its processor ticks, link and disk, and the node's threads by name. Each node logs when it has scanned its shards' part of each backfill.
`scripts/where-time-goes` makes the tables from those. Backfills overlap, so *half* adds up the time in which fewer than half the machines had scanned all that had begun, and likewise *90%* and *all*.
The rest of a migration is its start, last sorts, epochs and checkpoint. Planning and the estimate come before it. Sending has no column of its own, as it is computing too: it is `transport`, and about half of `other`, where the machines' tunnels are. So are the benchmark's reads and the recorder itself.

## At `e53ae9ef`
One run, with no fault injected: [the report](results/parcels-3B-e53ae9ef.txt). It took 56 core-hours. Eight nodes ran a profiler. Neighbours took 9% of the time, and 49% and 35% from two machines.

| The 12 changes | Seconds | How it was counted |
|---|--:|---|
| **Took** | **262** | With 82% of the rate, so it does not count toward the target |
| The limit for the work that they did | 96 | 9,650 core-seconds of backfills, on the 101 cores that steady traffic and the neighbours left idle |
| The limit of these machines | 35 | The [least rows](counting-rows.md#the-least-work), 21 billion, at the 96 ns of the cheapest pass that ran, a sum over each table: 20 s. And two epochs and a checkpoint for each of the nine changes that build |

| Change | Took, s | Half | 90% | All | Tail | Core-s | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| First build | 276 | 150 | 196 | 271 | 75 | 13,704 | 1.2 times the work; two returns to a checkpoint for slow nodes |
| 02 | 13.7 | 5.5 | 7.5 | 10.5 | 3 | 402 | A machine that lost 52% of its time |
| 04 | 10.5 | 2.5 | 3.5 | 5.5 | 2 | 257 | The same |
| 05 | 26.6 | 7.5 | 12 | 22 | 10 | 808 | Another that lost 52%, with differences that were one piece each, so nobody could help |
| 06 | 24.4 | 15 | 17.5 | 22 | 4.5 | 1,508 | Those two, though followers took 30% of their work |
| 08 | 16.2 | 8 | 10 | 12 | 2 | 862 | One of them |
| 09 | 8.5 | 4.5 | 5.5 | 6 | 0.5 | 480 | |
| 10 | 9.4 | 4.5 | 5.5 | 6.5 | 1 | 442 | |
| 11 | 105.2 | 46 | 60.5 | 81.5 | 21 | 4,857 | A false alarm moved shards to a machine whose cold reads were slow |
| 12 | 15.0 | 0.5 | 0.5 | 1.5 | 1 | 25 | One hot partition on the robbed machine, and the handover that undid that alarm |

| Up to the 90% | Backfills | Epochs | Merges, replicas | Transport | JVM | Other | Stolen | Disk | Idle | MB/s sent by each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| First build | 39% | 0% | 7% | 6% | 4% | 13% | 9% | 1% | 22% | 54 |
| 02 | 31% | 2% | 5% | 9% | 4% | 19% | 9% | 1% | 20% | 82 |
| 05 | 36% | 7% | 2% | 3% | 4% | 10% | 6% | 1% | 31% | 8 |
| 06 | 49% | 7% | 3% | 5% | 4% | 12% | 8% | 0% | 12% | 24 |
| 08 | 45% | 7% | 2% | 4% | 3% | 13% | 7% | 0% | 18% | 14 |
| 11 | 44% | 4% | 3% | 5% | 3% | 13% | 10% | 1% | 16% | 41 |

A machine that still had pieces of its own was only 2-6% idle, so the idle ones were waiting for the others' scans.

| Single requests, ms | Steady: median | Slowest 1% | In the changes: median | Slowest 1% |
|---|--:|--:|--:|--:|
| From an acknowledgement until it shows | 1,129 | 2,108 | 2,315 | **12,839** |
| An acknowledgement, from when it was due | 56 | 5,346 | 2,203 | 64,111 |
| A read by key | 22 | 83 | 26 | 207 |

### What follows
- **Most machines scan for 94 s, and 73 s more are spent on the slower half.** So the first thing is less work for each row, and the second is pieces that can be lent. The other 95 s are fixed costs of 12 changes and their stages, and the alarm.
- **A false alarm broke the 10 s.** Twice the coordinator was called slow in its network, at 35 and 48 MB/s, because other links had shown five times that. It had lost a third of its time to neighbours, and the round trip was 66 to 84 ms.
  All shards went back to a checkpoint. One of its shards came to a machine that read cold pages at 10 to 15 MB/s, whose next epochs took 8.4, 6.0 and 8.1 s. The lag reached 16.3 s, and the writers never caught up.
  A link that carries 160 Mbit/s is now never slow. **A disk that is slow only to read is still not noticed,** as its canary writes.
- **Until that alarm the writers had their rate on average,** so the window's two fixes hold. They fell to 56% for 10 s in change 02, when two nodes' heaps, which had shrunk, grew again: touching those pages paused one for 0.87 s. The heap now stays.
- **An empty epoch took 200 to 1,200 ms with one coordinator, and 40 to 150 with the next.** Its loop is one thread, and that machine was the slower.

### Tried, and not taken
**Followers that help before their own pieces have run out,** once a leader has twice their backlog, so that their own followers help them in turn ([the patch](spikes/early-loans.patch)).
In `FortyMachines` a change took 23.0, 24.7 and 24.6 s with three seeds, against 24.5, 24.7 and 26.1. That is 4%, for more copies loaded and a second rule.

## Writers, and faults
The next questions were where a transaction waits when the rate dips, whether the scheduling of backfills' threads can shorten that, and whether faults keep within the 10 s.
So the second run timed each transaction's steps, and changed those threads' scheduling every 3 s. In change 11 one node was killed, and 34 s later the coordinator was frozen for 15 s.
[It](results/parcels-3B-with-faults.txt) also had batches of 4,096 rows and the first steps for lookups, and other machines, which lost about 4% of their time. It took 46 core-hours.

| Mean of a transaction's steps, ms | Asking the coordinator, for its `DELETE`s | Then the shards' leaders | Its commit |
|---|--:|--:|--:|
| Steady | 8 | 1 | 14 |
| The worst 3 s of changes 02, 06 and 11, before the faults | 56-74 | 10-16 | 78-104 |

- **The coordinator's machine was the bottleneck twice over.** Its own work took two of its four cores, and it led four shards like any other. Writers waited for it, and have 100 ms for each transaction.
  And its shards were the last in changes 04 to 10, with tails of 2 to 8 s, though followers took up to a fifth of its work. **From 20 nodes on, it now leads no shard.**
- **Wrong guess:** that a `DELETE` waits for the slowest of the leaders. We had begun to design counts from followers.
- **A turn of 30 ms for backfills' threads gained nothing. Linux's idle class took about a quarter off both waits.** It was not taken: on a machine that others keep busy, such a thread gets 0.3% of a core, and a range waits for its piece.
- **The dead node cost little:** the next epoch ended 1.6 s after the kill, and writers had half their rate for 6 s.
- **After the coordinator froze,** the oldest write showed in 8.6 s by the epochs' times. The benchmark reports 18 s, which we take for its probe's connection to the frozen node; that was not shown.
  Writers then had 20-40% of their rate for 12 s, as the new coordinator compiled its code and rehearsed again, beside its shards.

## With a coordinator that leads nothing
Do writers keep their rate now, and is the tail shorter, although four nodes lead five shards? [The third run](results/parcels-3B-cf0c0095.txt) was at `cf0c0095`, with no fault, on a third set of machines, and took 39 core-hours.
It also had differences that can be lent, cheaper lookups and the new format of runs, so it does not show this step's gain by itself. Writers' waits for the coordinator do: in their worst 3 s they fell from 74 ms to 28.

| The 12 changes | Seconds | |
|---|--:|---|
| **Took** | **133** | With 99.98% of the rate, and 90% in the worst 10 s. The worst lag was 5.5 s |
| The limit for the work that they did | 46 | 5,160 core-seconds, on 113 idle cores |
| Half had scanned; 90%; all | 58.5; 74.5; 94.5 | The tail fell from 45 s to 20. The last were machines that lost 20-50% of their time, and those with five shards |

Writers dipped twice. In change 02 a machine that lost half its time received 110 MB/s of replicas, and took about 0.2 s to say whether a deleted key had a row. After change 11, merges of its results wrote 110 to 170 MB/s on each machine, and epochs took 2.5 s.

## The queue on a busy link
Is the delay of small messages, while replicas are sent, a queue that a narrower window for downloads would shorten? [The fourth run](results/parcels-3B-robbed-machines.txt) changed it every 3 s, between 16, 4 and 2 chunks of 512 kB for each peer. It took 52 core-hours.

**It gained nothing worth having.** In the first build an empty epoch took 187, 143 and 155 ms at the median, and 389, 392 and 331 at the ninth decile. The window stays at 16.

**That set of machines was far worse, and shows what still stands in the way.** Neighbours took 12% of the time, and 26-40% from six machines. Three disks stalled for seconds, and three times all shards went back to a checkpoint for that.
The changes took **221 s, with 84% of the rate, and 18% in the worst 10 s.** The worst lag was 10.01 s, in the steady phase, around one of those returns. The narrow windows may have slowed checkpoints, so this is not a clean figure either.

- **The write window held the writers,** and not the coordinator. With a robbed machine busy for 1 to 2 s of each epoch, and checkpoints of up to 2.7 s, the unsaved work filled it. The median node was busy for 0.2 s.
  Most of that machine's time does not shrink with the rows: an epoch of 8,000 took it 0.7 s, and one of 250,000 took 1.4. So the window buys little safety there, and should learn that part apart.
- **A `DELETE` did wait for a robbed or stalled leader here,** for 20 to 250 ms on average. Counts from followers would help on such machines.
- **The first writes after a build start slowly:** 3,000 to 26,000 rows an epoch for 9 s, as cold epochs make rows seem dear.
- Change 09 took 54 MB of disk on one node, where its bound was 44. It had no budget.
- Nine of ten estimates were within a factor of 2, against four in the run before. A new cluster had taken each zone for one machine.

## After merges were paced
Do the changes still hold their rate with large merges held back, and with all else that came after `cf0c0095`? The run has no instruments but the recorder.

[The fifth run](results/parcels-3B-5eaec788.txt) was at `5eaec788`, with no fault, and took 47 core-hours. Neighbours took 6% of the time, but half of one machine's in changes 11 and 12.

| The 12 changes | Seconds | |
|---|--:|---|
| **Took** | **138** | With **93% of the rate, and 55% in the worst 10 s,** so it does not count toward the target. The worst lag was 6.8 s |
| The limit for the work that they did | 45 | 5,090 core-seconds, on the 113 cores that the third run's steady traffic left idle |
| The limit of these machines | 30 | The least rows at the 79 ns of this run's sums, 15 s, and the same fixed costs |

| Change | Took, s | Half | 90% | All | Tail | Core-s | Backfills, to the 90% | Idle | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| First build | 152 | 96.5 | 117.5 | 150.5 | 33 | 7,462 | 36% | 16% | 1.3 times the work |
| 02 | 8.0 | 4.5 | 5.5 | 7 | 1.5 | 310 | 31% | 15% | The same node, as in all but change 12. We take it for one with five shards |
| 04 | 5.9 | 1 | 1.5 | 4 | 2.5 | 148 | 15% | 50% | And a machine that lost 40% |
| 05 | 11.5 | 6.5 | 7.5 | 10 | 2.5 | 547 | 37% | 27% | |
| 06 | 14.7 | 8.5 | 10 | 12.5 | 2.5 | 776 | 40% | 18% | |
| 08 | 9.0 | 4 | 6 | 8 | 2 | 448 | 37% | 26% | |
| 09 | 5.1 | 2 | 2.5 | 4.5 | 2 | 209 | 39% | 26% | |
| 10 | 4.4 | 2 | 2.5 | 3.5 | 1 | 209 | 38% | 29% | |
| 11 | 61.1 | 22.5 | 31.5 | 45.5 | 14 | 2,281 | 36% | 22% | And a machine that lost 50% |
| 12 | 4.3 | 0.5 | 0.5 | 1 | 0.5 | 29 | 5% | 41% | Hot partitions |

Change 02 no longer waits 2.4 s for its checkpoint, which is what pacing merges was for. The first build's merges now run on into the steady phase, where they took 9% of the machines, and the rate held.

## What stands in the way
The changes take three times the limit for their work, and four and a half times that of the machines.

1. **One robbed machine still costs the writers their rate.** In change 11 the busiest node took 1.5 to 2.3 s of many epochs, which the window counted as 0.6 to 0.9 s of work. Learning what of that does not depend on the rows is the next step.
2. **The tail is 28 s, and the slower half 16 more.** Only a shard's two followers can help, only after their own pieces, and not with sorts. The coordinator's four shards make four nodes a quarter busier.
3. **Backfills get under two fifths of the machines while they run.** Sending and receiving replicas takes a fifth or more where much is written, as each row is written twice and each file is sent twice.
4. **The profile of a backfill is flat** ([lookups 39%, sorts 19%](cheaper-passes.md)), and change 11 alone is 45% of the work.

## A dead node, a frozen coordinator and a lost zone
With the [fixed part of the work](write-window.md#work-that-does-not-depend-on-the-rows) learnt apart, do writers start at their rate? And do the three faults of the [earlier run](earlier-benchmarks.md#forty-machines-before-b213ac10) now stay within the 10 s, and 1.5 times the time?
Losing a zone copies a third of 3 billion rows' replicas among 27 machines, which no smaller cluster would show.

[The run](results/parcels-3B-three-faults.txt) took 60 core-hours. Its machines were slower than those above, by the first build's 215 s, and no run without faults had them. The clients used only nodes that stayed up. The totals and invariants were right.

| Fault | During | That change took, s | In the fifth run |
|---|---|--:|--:|
| A voter lost its power, and started again after 10 s | 05 | 34 | 13 |
| The coordinator was frozen for 30 s | 06 | 43 | 16 |
| A zone of 13 machines was cut off for good | 11 | 299 | 66 |

**Neither target held.** The changes took 465 s, writers got 52% of their rate and at worst nothing for 10 s, and **the worst lag was 15.7 s.** Writers had also started slowly again, and were up to 40 s behind in the steady phase.
After the zone was lost, change 11 waited four more times for a new generation, for 3 to 8 s each. **We do not know why, nor when the lag peaked:** the nodes' logs were too large to fetch, and we gave the machines back before we saw that.

So two more runs had 21 machines, the fewest on which the coordinator leads no shard, with 1.2 billion rows and 55,000 changes a second. Each lost a zone in change 05, and took about 22 core-hours.

| | [Copies at full speed](results/parcels-21-machines-lost-zone.txt) | [Paced](results/parcels-21-machines-lost-zone-paced.txt), on other machines |
|---|--:|--:|
| Writers' rate in the 30 s in which third copies were made | about 45% | about 65% |
| Received by each machine then, MB/s | 114-161 | 100-122 |
| Changes 05 to 12, s | 212 | 288 |
| The rate during the changes; in the worst 10 s | 100%; 24% | 94%; 3% |
| The worst lag, s | 8.1 | 9.9 |
| Returns to a checkpoint for a slow disk, after the loss | 0 | 1 |

- **Third copies took about half of each machine for 30 s.** Credits did not see that, as it is the transport's and the kernel's time. They are now [paced by their bytes](credits.md#whole-copies-are-paced-by-their-bytes).
- **What cost the second run its rate was a disk that flushed in 480 ms.** After 27 s all shards went back to a checkpoint, and twelve machines then led 84 shards, beside a backfill. Writers had a quarter of their rate for 20 s, and the shards moved back 42 s later.
  With two replicas left, each of that node's shards has only one other place to go. The four returns on forty machines may have been the same. Whether to move shards at all then is open.

## The release
Does the released code hold its rate on forty machines, with no fault? [The first run](results/parcels-3B-0.6-first.txt) was far slower than the fifth. So [a second](results/parcels-3B-0.6-second.txt), on other machines, asked whether that was the machines or the code.
Both were at `b2db6b34`, and took 54 and 53 core-hours.

| The 12 changes | The fifth run | First | Second |
|---|--:|--:|--:|
| **Took, s** | 138 | **322** | **247** |
| The rate; in the worst 10 s | 93%; 55% | 84%; 3% | 95%; 23% |
| Time lost to neighbours; machines that lost over 30% | 6%; 0 | 11%; 4 | 11%; 4 |
| Returns to a checkpoint, for a slow node | 0 | 3 | 1 |
| Backfills, core-seconds | 5,090 | 7,450 | 7,340 |
| The limit for that work on 113 cores, s | 45 | 66 | 65 |
| Half had scanned; 90%; all, s | 51.5; 67.5; 96 | 73.5; 137; 200 | 68; 123; 167 |
| The load's slowest part, s | 337 | 428 | 419 |

**It was probably the machines, but that is not shown.** The load, whose code did not change, took a quarter longer too. On a quiet machine the two builds take the same time, [15.7 s](results/three-graphs-5eaec788.txt) and [15.4](results/one-machine-0.6.txt).
Only both builds on one set would settle it, and the benchmark needs a new load for each run.

- **The 10 s broke once, with no fault injected.** An epoch of an ordinary size took 5.3 s, as a machine stalled. That node was called slow a second after it, and the replay took 3 s more. By these times that is the 13 s that the benchmark saw.
- **The slower half now costs more than the faster.** Half the machines had scanned after 70 s, and the rest took 100 to 125 s more, while a quarter to two fifths of all cores were idle. Only two followers can help a shard, and none with its sorts.
- **Slow nodes come and go.** The first run began eight generations in six minutes, as three machines were called slow and well in turn. Each move lands shards on a cold follower.
- **Writers still start slowly** on such machines: they reached their rate after about 25 s, against 9 s on the 21.

## 0.7 against 0.6, on one set of machines
**The questions.** Do the changes take 110 s, with 95% of the rate in every 10 s, and what of the gain is the code's and not the machines'? And do a reboot, a death, a lost zone, a cold restart and a repricing now keep the 10 s?
Barriers wait for the slowest of forty, and state exceeds the page cache only at this size, so no smaller cluster would tell. One set of forty machines runs `2a98fe00`, then 0.7, and then the faults on 0.7's state.

It took 161 core-hours. 0.7 was `c312afe1`. Its rows were loaded by a slightly earlier commit, so its nodes were restarted before the first build, and 0.6's were not.

| The 12 changes, s | [0.6](../docs/results/parcels-3B-0.6.txt) | [0.7](../docs/results/parcels-3B-0.7.txt) | How it was counted |
|---|--:|--:|---|
| **Took** | **158** | **143** | With 95.4% and 93.8% of the rate in the worst 10 s, so only 0.6's run counts |
| The limit for the work that they did | 51 | 50 | 5,783 and 5,639 core-seconds, on the 113 cores that the third run's traffic left idle |
| The limit of these machines | 30 | 30 | As above, for the least rows |
| Half had scanned; 90%; all | 55.5; 81.5; 121 | 61; 83; 109 | The tail fell from 39.5 s to 26 |
| Planning; estimates; starts; checkpoints | 1.8; 6.5; 1.5; 5.6 | 2.9; 9.8; 2.5; 1.8 | One estimate, of change 05, took 5.0 s for 0.45 |
| The first build; its tail | 173; 39.5 | 128; 9 | 8,782 and 7,568 core-seconds |

| 0.7 | Took, s (0.6) | Half | 90% | All | Core-s (0.6) | Backfills | Epochs | Merges, replicas | Transport | JVM | Other | Stolen | Disk | Idle | The last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| First build | 124 (168) | 102 | 114.5 | 123.5 | 7,568 (8,782) | 39% | 1% | 7% | 9% | 7% | 19% | 7% | 1% | 11% | No cause shows |
| 02 | 8.4 (9.9) | 4.5 | 5 | 6 | 272 (353) | 29% | 4% | 6% | 10% | 4% | 25% | 7% | 1% | 15% | |
| 04 | 4.6 (6.2) | 1.5 | 2.5 | 3 | 148 (176) | 17% | 7% | 4% | 5% | 2% | 16% | 2% | 1% | 45% | 1.7 times the work |
| 05 | 14.8 (14.1) | 6 | 9 | 12.5 | 672 (588) | 38% | 9% | 3% | 4% | 5% | 13% | 2% | 1% | 25% | 1.3 times |
| 06 | 15.2 (19.7) | 9 | 11.5 | 14 | 805 (918) | 39% | 8% | 4% | 6% | 4% | 16% | 4% | 0% | 19% | 1.2 times |
| 08 | 7.9 (11.5) | 4.5 | 6 | 7 | 491 (513) | 46% | 8% | 3% | 4% | 3% | 14% | 3% | 0% | 19% | 1.2 times |
| 09 | 4.9 (6.2) | 2 | 3.5 | 4 | 236 (225) | 33% | 8% | 3% | 4% | 2% | 15% | 2% | 0% | 33% | |
| 10 | 5.0 (5.7) | 2 | 3.5 | 5 | 240 (248) | 33% | 7% | 2% | 4% | 3% | 14% | 3% | 0% | 34% | 1.5 times |
| 11 | 61.3 (66.5) | 31.5 | 42 | 57.5 | 2,686 (2,645) | 35% | 8% | 5% | 6% | 3% | 19% | 5% | 0% | 18% | Nodes 30 and 4, with 1.3 and 1.2 times |

| During 0.7's changes, ms | Median | Slowest 1% |
|---|--:|--:|
| From an acknowledgement until it shows | 1,511 | 3,853 |
| An acknowledgement, from when it was due | 48 | 1,493 |
| A read by key | 17 | 120 |

**The gain is in the tail and the checkpoints. The work is the same.** With one run each, a tenth is within what two runs of one build may differ by. The first build's quarter is probably not.

### What stands in the way of 110 s
1. **The tail, 26 s, of which 15.5 are change 11's.** Nodes 30 and 4 each lead five shards and share replicas, so only one sound node could help them, while others were 40% idle. Giving the coordinator's shards to nodes that share no replicas was not tried.
2. **The work, 5,600 core-seconds.** [Change 11's passes](passes-of-a-snowflake.md) are all needed, and their profile is flat. Six steps gained 4 to 8% on one machine, and little here, where copies are too sparse for a bitmap.
3. **Backfills still get under two fifths of the machines.** Replicas, transport and "other", which has the tunnels, take 30%. [Each row is still written twice](bytes-of-a-backfill.md), as promise 3 needs each range on three disks.
4. **Estimates, 10 s.** Change 05 got a closer look, whose model ran for 3.5 s on half a core. Why it got one is not shown. Change 11 passed its bound of disk, with 2,236 MB for 2,224.

### The faults
[The benchmarks](../docs/benchmarks.md#faults) have the figures. Three things went wrong.

- **A death on capped disks first gave 10.0 s, and then 29 s** once the third copies began. Those pushed leaders' pages out, a leader was blamed for that, and its shards' takers were blamed in turn. Writers had 4 to 75% of their rate for nearly two minutes.
  [Copies now spare the cache](landing-warm.md), and [no shard moves for a disk during repairs](judging-the-work.md). With both, at `fc4f46f7`, the same fault gave 3.5 s. That try came three minutes after a restart, so its caches held less, and the two fixes were not tried apart.
- **The zone's return gave 22.7 s, where 0.6 had 3.5 on other machines. It is open.** As the zone came back, placement changed, and most nodes read their due shards again, some at 140 to 320 MB/s. Node 21 then failed a step of its trial, which sent all shards back to a checkpoint.
  No read was answered for 15 s. Node 15 was losing 66% of its time, and took 26 s to read two shards; it was called slow only after 45 s. That the replay waited for it is likely, and not shown. The late reads were warned.
  From the zone's loss until two minutes after its return, 21 generations began, most of them for trials. To try: no trial while placement changes or a migration runs, and judge a taker by its processor while it reads.
- **The repricing's catch-up ended after 30 s,** as one store needed more memory than a node has for it. Seven views were set aside, and all shards went back to a checkpoint. So no catch-up by the difference has yet ended whole at this size.
