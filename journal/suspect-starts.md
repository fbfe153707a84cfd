# A voter that comes back with an empty, old or damaged disk

*A dead voter of three now loses its vote, which lifts most of the price below. See [outages](../docs/outages.md).*

**Problem.** Raft assumes that a disk keeps what it flushed. A [probe](spikes/ratis-probe/results.txt) showed the cost
when it does not: C is down, A and B acknowledge a write, A stops, B returns from an old copy, and B and C serve
without the write. An old disk looks exactly like a current one, yet after a power cut on all nodes the group must come
back by itself.

**Options.** Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Ratis's guard against votes from empty logs | Does nothing for an old or half-refilled log, and its extra log records double the flushes |
| Remove the member and add it again | Needs a leader, so it cannot help when all nodes restart, and nothing tells us that a disk is old |
| Vote only after catching up from a leader | The same deadlock. And that leader may have been deposed by the very vote that was forgotten |
| Ask witnesses for a floor | Chosen |

**The floor** (`log.trust.Floor`). A node that starts runs no Ratis until it has heard the term and last position of
enough voters to meet every majority: both others of three, three others of five. It then writes that term to disk with
its vote spent, votes only for a log that reaches that position, and stands only once its own does. Damaged files are
first cut back to what is sound, which makes a damaged disk just an old one.

**The price.** With one of three voters dead, restarting a second stalls the log until the first returns. That is the
case above as B sees it, so there is no safe way round; a dead voter should be moved early. Two empty disks of three, or
a sole voter that has lost entries, never serve. Whoever accepts the loss can create the empty file `intact` in those
logs' folders and restart them (not tested). If two disks are put back to old copies at once, a write that only they held is gone; of five
voters, so is one whose third holder is out of reach. That is a majority of faults, which no protocol survives.
Since then, [a dead voter loses its vote, and a command replaces that file](two-of-three.md).

**Wrong guesses.**
- We first guarded only the votes. But a log from when there was one voter elects itself without sending any. Looking for
  that ten times a second left a gap, and a test that passed with the guard removed. Now the log is condemned on disk
  before Ratis writes its first entry, and the test forces the case.
- Any damage at first counted as a loss, which would have stopped a sole voter for a bad snapshot that the older one and
  the log can replace.

**Evidence.** `LogFaultsIT` strikes real processes under load and checks every ledger against every acknowledgement.
Seeds 1 to 6, on three and five voters, made 208 faults; nothing was lost or reordered, and no run failed. Times are
from seeds 2 and 3, on a busy machine, until a hundred more writes had been acknowledged:

| Fault | Worst of 14 |
|---|---|
| `kill -9` of a voter, which stays down | 3.9 s |
| `kill -9` and restart at once | 2.6 s |
| A voter hears nothing | 3.0 s |
| `kill -9` of all, with the start of new JVMs | 4.7 s |
| The same, and one returns empty | 4.6 s |

A leader paused for 70 s rejoined. The tests fail if one witness is enough, if votes ignore the floor, or if a log that
elected itself is kept.

## A cluster that began as one node
Two faults were known from reading, and both were then reproduced in tests before they were fixed.

**The founder's old disk served alone.** A copy from before the cluster grew says that there is one voter, and a sole voter
needs no witness. Only something outside that disk can say otherwise.

| Option | |
|---|---|
| Forbid a cluster of one to grow | Safe, but users expect to start small. Not built |
| Listen for other nodes before leading | Built: 2 s at each restart of a sole voter. Alone it depends on the others being reachable |
| Take the command line as a witness | Built: a sole voter waits for every node that `--peers` names, and makes only those voters. Growing from one node costs one restart |

What remains is a whole machine put back, command line and all, while every other node is out of reach. No program
could tell that from a cluster of one.

**A power cut while the voters grew from one to three left the log down for good.** The founder had logged the move and
needed the new voters' votes, and Ratis does not vote until its own log says that it is a voter. The first fix closed
Ratis to write the vote and opened it again. That took longer than an election, so the founder stood for 46 terms in
vain. Now Ratis stays closed until a leader calls, and meanwhile `Member` votes by Raft's rules from the disk.

**Not covered.** These tests drop no unflushed writes; [fault-runs.md](fault-runs.md) has the power cuts.

## A vote that cannot be written to disk
The audit filled every disk, and the cluster never had a leader again, though room came back. Two followers had stood for
election while full. Ratis's election thread ended at the failed write and left them candidates for ever. A candidate that
asks for no vote for 5 s now has its Ratis server closed and opened again; if the disk is still full, the node exits.

That was half of it, and our own test hid the rest: it made the file fail to open, where a full disk fails the write. Ratis
then renames the empty file over the persisted vote. Both voters took themselves for damaged, and two damaged voters of three never
serve. The audit showed that within minutes. A hard link, which needs no room, now keeps the last persisted vote that was acted on,
and takes the place of an empty one.
