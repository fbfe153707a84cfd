# A node is judged by the work that others wait for

**Problem.** Three small tests ([canaries](slow-nodes.md)) decided alone whether a node kept its shards. On forty machines that went wrong in three ways ([the bug](bugs/judged-by-a-small-test.md)):
a test that took 266 ms sent all shards back to a checkpoint, a node that waited for cold pages was never called slow, and one that had lost its shards passed the test within 7 s, as it was idle.

**Design.** Canaries still name a slow node, and steer its clients and its copies of checkpoints. `Holdups` decides about its shards, from each leader's busy and processor time in the last eight epochs, which nodes already reported.

1. An epoch *waited for* a leader (`EpochTimes`) if that was busy for over 0.75 s, half the epoch, and twice as long as any sound leader. Its machine must be to blame too: a canary says so, or its tasks are on a processor for under a tenth of their time, and a quarter of the median node's share.
   A link or a stopped process shows in no task. So a node that fails those canaries is also blamed for an epoch whose length no sound leader's work explains.
2. Five such epochs of eight bring a handover, or two if a canary agrees. Epochs from before the canary's verdict count.
3. An epoch that has taken 3 s more than usual, or 4.5 s, stands still, as does a checkpoint after 5 s, or a handover from a disk whose flushes take a second (one kept all scans waiting for 11 s). Only then do all go back to a checkpoint.
4. The node rests for 30 s, and after a relapse for 4 minutes, doubling up to an hour.
5. A leader's waits for its disk are excused in a replay, a load, a dataflow's first epoch and while it reads its shards, as any other replica is colder.

Deleted: the 10 s of patience with a handover, the rule that a processor or link ten times slower loses its shards at once, and the two timers of a disk's "moment".

| Option | |
|---|---|
| Judge by busy time alone | Not built. Hot keys would move with their shard, and each node would lose them in turn |
| Hand over from a machine that neighbours rob of 40% | Not built. It would halve that node's time, but robbery wanders, and each move costs a pause and cold pages. The [write window](write-window.md#stalls-and-backfills) bears it |
| Count three epochs, and only after the canary's verdict | A slow link kept its shards for 19.6 s, and a node that collected garbage for 14.8. Now 11.1 and 10.3 |
| Leave the checkpoint's cut out of an epoch's time | A node that was stopped 97% of the time was never blamed in 25 s, as half its stops fell into cuts. Now 5.5 s |
| A slow coordinator waits for a handover too | One that stuttered held the lead for 17 to 20 s, with a lag of 8.7 s. Every write waits for its loop, so it goes at once if its arithmetic takes 0.4 s |
| Blame a share of a quarter of the median node's, however large; or any busy node whose disk fails a canary | Robbed machines have shown a share of a sixth, and their disks stall. The one with hot keys would have lost its shards |
| Count a cold leader as stuck if it computes for under 1% of the time | It took shards from followers that had just had to take over. The disk's canary must now agree |

The figures are from the simulation. It ran once on real processes, three on three crowded cores under `parcels`: a node that was stopped nine tenths of the time lost its shards after 4 s, and got them back by a handover 14 s after it was well. Nothing else moved.

**A cascade on forty machines.** With all disks capped, one node died. A minute later its third copies pushed leaders' pages out, and an epoch stood still for one of them. Its shards went to colder followers, and two more nodes were blamed within a minute,
with no canary against any. The lag reached 29 s. We had excused only the node that was taking over. Now no leader's waits for its disk count while a member is down, a replica is being made, any node is taking over, or for 4 minutes after another's rest.
A disk that has stopped is still found, by its canary. The price is that a disk which is slow only to read goes unnoticed for as long as a member is down.
With this and the change to whole copies, the same fault on the same machines gave a lag of 3.5 s at the full rate. What each of the two gains by itself was not measured.

**Cost.** A node that is slow, but not so slow that epochs stand still, now holds them up for some seconds longer: 400 ms on a link cost a lag of up to 6.8 s until its shards had moved.

**What is left.** A new coordinator forgets who was to rest. Where epochs take 3 s anyway, a standstill is found too late for the 10 s. `Trial` still counts a newcomer's waits by itself.
