# Auditing the promises from outside

**Problem.** Tests written with the code share its assumptions, and the simulation replaces Ratis, RocksDB, the sockets and
the command line. So the checker behind [docs/guarantees.md](../docs/guarantees.md) was written from the documents alone,
by someone who had not read the main code. It records real clients against real processes, and judges the record afterwards.

**How a read is judged.** The options were weighed by reasoning.

| Option | Why or why not |
|---|---|
| Search for an order of commits that explains all reads | Grows too fast with tens of thousands of writes. |
| Compare views with the base tables of the same snapshot | Cannot see a lost write, as both lack it. |
| Replay into PostgreSQL | Needs a server wherever the audit runs, and a refresh for each of thousands of points. |
| Each writer has a *lane* of its own keys, and stores its number with every transaction | Chosen. A snapshot then names its writes, and plain loops give each answer. |

A write whose outcome is unknown may commit at any later time, so its lane ends there. Shared rows are only incremented,
which commutes. So the order of two blind writes to one key from different nodes is not checked.

## Runs

All were on one 32-core machine with a load average of mostly 25 to 55 (3 to 80 from run 14 on), with 30,000 rows to start
and 30 to 220 commits a second. Runs 14 to 19 were at commit 197103a, by a second checker, and cover every fault between them.
The last column is the longest that a node without a fault of its own took to acknowledge a write, and to show one.

| # | Seed | Nodes | Faults | Writes acknowledged | Answers compared | Result | Longest, s |
|--:|--:|--:|---|--:|--:|---|---|
| 1 | 1 | 3 | none reached | | | **Did not start** (a) | |
| 2 | 1 | 3 | kill of the coordinator, and of all | 3,649 | 3,083 | Passed, once the checker could read its own record | 2.1, 3.3 |
| 3 | 2 | 3 | four partitions, 30 s freeze, wiped, old and damaged disks, old disk in a majority, no majority | 27,829 | 20,782 | Passed | 3.5, 3.8 |
| 4 | 3 | 3 | one disk full, all full, purged log, 75 s freeze | 16,650 | 12,839 | **Failed** (b, c) | 3.3, 4.5 |
| 5 | 4 | 3 | 12 brief faults, 40 overlapping ones | 10,019 | 7,878 | Passed | 3.3, 3.5 |
| 6 | 5 | 4 | node gone for good, cut between followers, 75 s freeze | 29,269 | 23,654 | **Failed** (e) | 3.4, 4.7 |
| 7 | 6 | 6 | a host of two nodes lost twice, kills | 12,011 | 10,805 | Passed | 4.4, 5.7 |
| 8 | 5 | 4 | as 6, under `setsid` | 32,127 | 24,079 | Passed | 3.2, 3.5 |
| 9 | 3 | 3 | as 4, after the fixes | 14,946 | 12,175 | Passed | 3.2, 3.4 |
| 10 | 7 | 5 | kill, freeze, one-way cuts, wiped and damaged disks, brief and overlapping faults | 42,301 | 33,624 | Passed | 3.8, 4.1 |
| 11 | 8 | 3 | `remote`, with a password; one kill by hand | 2,221 | 1,954 | Passed | 2.2, 3.3 |
| 12 | 1 | 3 | `PromisesIT`, all on two cores | | | Passed in 166 s | |
| 13 | 9 | 3 | cut from the coordinator, freeze, old and damaged disks, purged log, brief and overlapping faults, no majority, kill of all | 24,383 | 18,888 | Passed | 3.3, 3.7 |
| 14 | 101 | 3 | one disk full, all full, wiped, old and damaged disks; broke off in the purged log | 16,859 | 13,045 | **The audit crashed** (f) | 2.8, 2.9 |
| 15 | 102 | 4 | node gone for good, 75 s freeze, kill of the coordinator, cut off, brief and overlapping faults | 50,638 | 37,859 | Passed | 3.4, 3.6 |
| 16 | 103 | 3 | four partitions, 30 s freeze of the coordinator | 24,352 | 17,453 | Passed | 4.8, 3.5 |
| 17 | 101 | 3 | the rest of 14: purged log, old disk in a majority, no majority, kill of all | 3,773 | 3,456 | Passed | 3.5, 4.2 |
| 18 | 104 | 6 | a host of two nodes lost, kill and freeze of a follower | 17,201 | 13,837 | Passed | 3.6, 3.7 |
| 19 | 101 | 3 | the six faults that 14 had got through, this time with the last reads | 8,330 | 7,412 | Passed | 2.9, 3.0 |
| 20 | 105 | 3 | at 5ebf90d, after the fixes below: damaged log, purged log, kill of the coordinator | 4,144 | 3,543 | Passed | 3.6, 3.9 |

**(a) The launcher** took the option after `--memory=1536m` for a size, and the JVM refused to start. Fixed.

**(b) `revert` undid itself.** With all disks full it began, lost the cluster and exited with 5, which says to run it again.
The second run reverted the first and exited with 0, leaving the unwanted version live. The journal now remembers that the
live version came from a revert, and another changes nothing. Run 9 repeated a revert again, and passed.

**(c) `53100`** came back for a full disk. The error was clear and true, but no document named it, so the checker did not
expect it. It is now in docs/clients.md, with `57P03`, and the checker accepts it.

**(d) A late `apply` undid a later one.** No run hit this; it was suspected on reading the code for (b), and then staged.
A node that cannot send still takes a request and forwards it. The command moves on to another node, and hears "no changes".
Another graph is applied. When the link heals, the first request arrives, is planned afresh, and puts the old graph back. Its
token protects only a request that began a migration. Now each request names the migration that it is to follow, which
costs a round trip. `RepeatedCommandsIT` failed for both (b) and (d) before the fixes.

That round trip shifted the simulation's timing, and two of the 292 cases of `EveryStepTest` failed their own precondition,
"rows saved before the fault". They had waited for a checkpoint of an unfinished fill, and got one with no rows. They now wait
for one with rows. No assertion or seed was changed.

**(e) The frozen node woke after 10 s and was gone,** with no error in its log. That was the second in which the shell job
that had started the audit ended. The kernel sends SIGHUP and SIGCONT to an orphaned process group that has a stopped member,
which fits, but the exit code was not recorded. It is now. Run 8 is the same schedule, detached from the shell.

**(f) The audit listed a running node's files,** and threw when the node deleted one meanwhile. It now skips those. The
record had no end, so we judged a copy with the end and the unfinished fault added by hand. Its one finding was that the
last reads were missing, which leaves durability unshown. Runs 17 and 19 split the same schedule, with the same seed.

## Changed tests, checked by someone who did not change them

| Change | As strict as before? |
|---|---|
| `53100` is accepted only during a full disk (307d608) | Stricter. Runs 14 and 19 met it 2 and 6 times, all within the fault. |
| `Change` compares all that a view reads from (307d608) | Yes, the whole list again. |
| `SuspectDiskTest` wants files set aside after each kind of damage (307d608) | Yes, and it **failed**. A damaged ballot was noticed and repaired, but not kept. Repair now keeps a copy (d4fd67e), and the unchanged case passes. |
| `CostModelTest` measures fan-out over a whole fill (68455c2) | Yes. It keeps the factor of 2, covers every epoch, and fails when the engine is made to ignore surcharges. |
| The simulation's audits allow frozen reads (35a7e6b) | **No.** They accepted a rollback after the swap, a swap after any rollback, and any list of frozen views. d4fd67e refuses all three. All 454 simulation tests passed with those checks, so the gap had hidden nothing in them. |

## What this does not show

- **The first cancels missed.** The command starts more slowly than these migrations end: none of 33 hit in runs 2 to 4. Half
  of them now send the command's request directly, and about one in four rolls a migration back.
- Migrations here take well under a second, so a fault rarely meets a half-finished scan. `EveryStepTest` covers that, and
  that no work is redone, which a client cannot see.
- A frozen coordinator does not always hold a step. `history` counted 3 refused in run 4, 10 in run 10, and none in runs 3,
  8, 9 and 13. The audit checks the answers, and only reports the count.
- The audit runs no rebuild and sets no budget, so promise 4 has not been checked from outside under faults. The simulation
  takes from the plan which views may stop; only `RebuildIT` and the planner's tests name them.
- No unflushed write was ever dropped: that takes a power cut. The data was small, so repairs took seconds.
- Under overlapping faults no node owes service, and one acknowledged nothing for 38 s in run 5 and 42 s in run 13. In the
  latter, faults followed each other within seconds throughout, and it served 4 s after the last.

## After the last change to pacing (`75e2c4a`)

| Seed | Nodes | Faults | Answers | Outcome |
|--:|--:|---|--:|---|
| 202 | 6 on 3 hosts | Freezes, every kind of partition, the storm, a lost host | 69,528 | No violation; healthy nodes waited 5.0 s at most |
| 201 | 3 | Kills, a freeze, and every fault of a disk | 38,645 | No wrong answer, but **"the log was not purged"** |

The complaint was the harness's. An earlier fault had made a node set segments aside as damaged, and the harness counted
those as part of its log, so the purge could never be seen. It now leaves them out; someone else checked that it is as strict.
The same seed and schedule then passed: 20,290 answers, and healthy nodes waited 4.7 s at most.
