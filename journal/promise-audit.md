# Auditing the promises from outside

**Problem.** Tests written with the code share its assumptions, and the simulation replaces Ratis, RocksDB, the sockets and
the command line. So the checker behind [docs/guarantees.md](../docs/guarantees.md) was written from the documents alone,
without reading the main code. It records real clients against real processes, and judges the record afterwards.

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
and 30 to 220 commits a second. Runs 14 to 19 were at commit 197103a, and cover every fault between them.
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

## Changed tests, each reviewed apart from its change

| Change | As strict as before? |
|---|---|
| `53100` is accepted only during a full disk (307d608) | Stricter. Runs 14 and 19 met it 2 and 6 times, all within the fault. |
| `Change` compares all that a view reads from (307d608) | Yes, the whole list again. |
| `SuspectDiskTest` wants files set aside after each kind of damage (307d608) | Yes, and it **failed**. A damaged persisted vote was noticed and repaired, but not kept. Repair now keeps a copy (d4fd67e), and the unchanged case passes. |
| `CostModelTest` measures fan-out over a whole fill (68455c2) | Yes. It keeps the factor of 2, covers every epoch, and fails when the engine is made to ignore surcharges. |
| The simulation's audits allow frozen reads (35a7e6b) | **No.** They accepted a rollback after the swap, a swap after any rollback, and any list of frozen views. d4fd67e refuses all three. All 454 simulation tests passed with those checks, so the gap had hidden nothing in them. |

## What this does not show

- **The first cancels missed.** The command starts more slowly than these migrations end: none of 33 hit in runs 2 to 4. Half
  of them now send the command's request directly, and about one in four rolls a migration back.
- Migrations here take well under a second, so a fault rarely meets a half-finished scan. `EveryStepTest` covers that, and
  that no work is redone, which a client cannot see.
- A frozen coordinator does not always hold a step. `history` counted 3 refused in run 4, 10 in run 10, and none in runs 3,
  8, 9 and 13. The audit checks the answers, and only reports the count.
- These runs had no rebuild and no budget; [later ones](#large-copies-rebuilds-holds-and-backups) do. The simulation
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
those as part of its log, so the purge could never be seen. It now leaves them out; a separate review found it as strict.
The same seed and schedule then passed: 20,290 answers, and healthy nodes waited 4.7 s at most.

## Large copies, rebuilds, holds and backups

The audit was extended to these, again from the documents alone, and so to promise 4.

| Problem | Choice (reasoned) |
|---|---|
| A stopped view's warning names a commit point, which says nothing about which writes it holds. | The view `witness` repeats the lanes' numbers from below every view that can stop. It stops with them, and the same model judges their rows. |
| Large `COPY`s would swell the record and the model. | Each is recorded as a seed, and overwrites the same 4,000 keys. Long notes take it past 1 MiB; the files were seen on the nodes' disks. |
| Rebuilds here last 0.4 to 1.6 s, even at 5% of the cluster. Neither fault of run 21 met one. | `--aim` makes a fault wait for stopped views, a hold, or the commit of a `COPY`. Of the 27 faults of run 22, 15 began in a rebuild. |
| A backup needs its own checks. | It does not: it promises what a flushed read does, so its files are recorded as one. |

The new checks fail on doctored records in `RebuildAndHoldChecksTest` and `CheckerTest`. A real record, that of run 25, was also
given a stale backup, a stopped and a held read at other points, and a `COPY` one line short; the checker then reported 46 violations of five kinds.

The load average was mostly 35 to 160 on 32 cores. Runs 31 to 38 ran side by side and cover every fault, as do 39 to 46, after the last fix. Backups and `COPY`s of 200,000 rows begin with run 25.

| # | Commit | Seed | Nodes | Faults | Writes, and `COPY`s | Answers; stopped, held, backups | Result | Longest, s |
|--:|---|--:|--:|---|--:|--:|---|---|
| 21 | 999c9fd | 301 | 3 | kill of the coordinator, and of a follower | 4,662, 43 | 3,889; 27, 106, 0 | Passed | 3.4, 3.6 |
| 22 | 999c9fd | 302 | 3 | 24 brief faults, 40 overlapping ones, kill of all twice | 19,726, 234 | 16,955; 161, 374, 0 | Passed | 3.8, 5.3 |
| 23 | 999c9fd | 303 | 3 | wiped, old and damaged disks, purged log, old disk in a majority, no majority | 8,133, 92 | 7,454; 70, 165, 0 | Passed | 2.3, 2.6 |
| 24 | 999c9fd | 304 | 3 | every partition, 30 s freeze of the coordinator | 20,159, 171 | 15,082; 190, 225, 0 | Passed | 3.6, 4.5 |
| 25 | 999c9fd | 305 | 3 | kill of the coordinator and of all, brief faults; each at the commit of a `COPY` | 6,407, 87 | 5,406; 72, 96, 13 | Passed | 3.7, 5.0 |
| 26 | 220e874 | 306 | 3 | one disk full, all full | | | **Failed** (h) | |
| 27 | 220e874 | 307 | 4 | node gone for good, 75 s freeze | 24,859, 222 | 19,565; 212, 208, 27 | Passed | 3.3, 3.3 |
| 28 | 220e874 | 308 | 6 | a host lost twice, kill of all, kill and freeze of a follower | 21,669, 232 | 18,629; 140, 196, 17 | Passed | 5.3, 5.7 |
| 29 | a6e9b73 | 309 | 3 | election on full disks | | | **Failed** (h) | |
| 30 | f6feef2 | 309 | 3 | the same, after the first fix | | | **Failed** (h) | |
| 31 | 6c4518f | 311 | 3 | every partition, 30 s freeze of the coordinator, no majority | 21,165, 189 | 18,045; 36, 243, 29 | Passed | 3.3, 4.5 |
| 32 | 6c4518f | 312 | 3 | wiped, old and damaged disks, purged log, old disk in a majority | 6,727, 101 | 6,551; 63, 110, 12 | Passed | 3.0, 4.0 |
| 33 | 6c4518f | 313 | 5 | kills, freeze of a follower, brief and overlapping faults | 33,197, 437 | 28,579; 143, 283, 33 | Passed | 5.1, 6.1 |
| 34 | 6c4518f | 314 | 4 | node gone for good, 75 s freeze | 20,064, 213 | 17,839; 125, 149, 24 | Passed | 3.5, 4.5 |
| 35 | 6c4518f | 315 | 6 | a host lost twice, kill of all | 3,088, 93 | 4,209; 26, 40, 8 | Passed | 7.5, 6.1 |
| 36 | 6c4518f | 306 | 3 | as 26, and one disk full again | 7,348, 96 | 7,198; 48, 161, 14 | Passed, but no vote met a full disk | 7.7, 2.9 |
| 37 | 6c4518f | 309 | 3 | as 29 | 378, 14 | 706; 7, 0, 3 | Passed, but the fault missed (h) | 1.2, 2.8 |
| 38 | 6c4518f | 309 | 3 | as 29, made certain to hit | | | **Failed** (h) | |
| 39 | fe1132b | 311 | 3 | as 31 | 25,839, 201 | 19,718; 52, 340, 24 | **Failed**, by a mistake of the checker (i) | 3.4, 4.1 |
| 40 | fe1132b | 312 | 3 | as 32 | 9,315, 92 | 7,777; 67, 189, 12 | Passed | 1.8, 2.6 |
| 41 | fe1132b | 313 | 5 | as 33 | 41,127, 387 | 31,097; 114, 422, 35 | Passed | 3.7, 4.4 |
| 42 | fe1132b | 314 | 4 | as 34 | 22,238, 199 | 18,025; 112, 220, 24 | Passed | 3.3, 3.5 |
| 43 | fe1132b | 315 | 6 | as 35 | 4,723, 85 | 4,955; 30, 49, 7 | Passed | 3.2, 5.2 |
| 44 | fe1132b | 306 | 3 | as 36 | 9,358, 93 | 8,213; 31, 215, 14 | Passed | 2.0, 3.1 |
| 45 | fe1132b | 309 | 3 | as 38 | 333, 10 | 420; 6, 0, 1 | Passed | 0.7, 1.1 |
| 46 | fe1132b | 316 | 3 | election on full disks twice, old disk, kill of all | 4,901, 40 | 3,958; 29, 76, 6 | Passed | 2.2, 2.5 |

`PromisesIT` with the new load passed in 174 s on two shared cores, at a6e9b73.

**(g) A change with a limit was never answered.** Found by hand at a5f44e5, with no fault: `--full-refresh` with any limit hung for two
minutes and exited with 5, where a refusal was due. The same steps no longer did so at 999c9fd.

**(h) An election on full disks ended the cluster.** In run 26 the coordinator exited because it could not write its log, as it should. The
other two stood for election, and could not write their votes. That ended their election threads, and left each one's `raft-meta` **empty**.
Once there was room again, nobody was elected. Restarted by hand, both took their logs for damaged, and waited for ever for
two intact ones. No answer was wrong and the logs' segments were still there, but the last reads could not be made, so these runs were ended by hand, unjudged.

The first fix (f6feef2) reopens a voter whose election has died. It then meets the empty file, so run 30 failed too. Its own test
keeps the new file from being opened, which leaves the old vote whole; a full disk fails the write. In run 37 filling the disks took so long that two
nodes exited over their logs before any election. `ELECTION_ON_FULL_DISKS` now freezes the nodes meanwhile, and run 38 failed as before.
The second fix (fe1132b) keeps the last good vote. In run 45 one vote failed to be written, and in run 46 five, on two nodes
in each election; the cluster came back each time.

**(i) A change with an impossible limit exited with 0.** It happened to go back to the version that was still retained, so it touched no row
and took 5 ms, and [such a change fits every limit](../docs/budgets.md#limits). The checker now accepts that only if the command lists
nothing but metadata and no work; a view that stops meanwhile is still a violation. The run was not repeated: its record was judged again, with no
violation. Whoever wrote the check also changed it.

**Not shown.** The audit adds and drains no node, restores no backup, follows no source, and sets no `--max-memory` or `may-go-stale`. A refusal
is provoked with limits that nothing fits, so the audit says nothing of how good the estimates are. Few `COPY`s ended with an unknown outcome: 0 to 2 a run.

### Fault tests changed since fd346b9, each reviewed apart from its change

| Change | As strict as before? |
|---|---|
| `ADOPT` and `PUBLISH` also match after a swap that ended its migration | **Not quite.** The fault may now come after the migration, and nothing kept it from coming after the traffic had stopped. `Rehearsal` now fails on that (5a2e04c); no case did it. |
| `migrateThrough` looked for its fault only at the very end | **No**, as all its cases were eased for the sake of one. The others again demand it before the migration ends, and that one waits for it under traffic (5a2e04c). All pass. |
| `ROLL_UP` got shards four times slower, as one case no longer met a checkpoint | **No**, the timing of all its cases changed. `QUICK_ROLL_UP` has the old speed again, with new seeds, at the five steps that need no checkpoint in mid-scan (5a2e04c). All pass. The other three steps run only on slow shards. |
| `RebuildIT` picks a share that is estimated at 6 s or more, not one computed for 10 s | Yes. It still fails unless the cancel and the kill meet stopped views, and no assertion changed. |
| `MembershipIT` restarts the founder when one node grows | The test asserts more, but **the promise is weaker**: growth used to need no restart. The documents say so. |
| `SimulatedLog.confirmLead` | Yes. Its answer is true of one moment after the question, and may be stale when heard. `maySeat` is always true there, so only real nodes test that rule. |
| `Leaks` counts three more spaces for a table | Yes. It is still an equality, and now also finds files of loads. |
| Holds and loads in `RandomRun`, `Storm` and `RareRacesTest` | Yes. They are further runs, and the old ones draw no new random numbers. With loads, a second disk is lost only when no load counts on the first, which is the documented limit. |
| `CatchUpTest` alternates fills and writes | Yes. Writes that arrive during a fill's turn are still owed, and no bound changed. |
| Reserved ports; `EventDrivenGateway`, `LedgerTest`, `LogRig`, `CrashTest` and `ReplicationTest` follow new signatures | Yes. No limit or assertion changed. |
| `RatisLogTest` and `SuspectDiskTest` have a case each for (h) | They are new, and no other case changed. |
| `LogFaultsIT`, `MembershipIT`, `LargeBackfillIT` and `MemoryBudgetIT` are tagged `long` | Unchanged, but only `./check --all` runs them. |

The checker's own two later edits (878fb96, a2f703f) had a separate review too. The first excuses only a
change that exited with 0 and touched no row, and a test shows that any work fails it. The second only makes its fault sure to strike.

## 2027-01-05: bulk backfills, writes beside a large load, slow nodes and sources

Made by someone who wrote none of these. Each run is `scripts/audit local --seed SEED --aim migration,rebuild,hold,copy --dir DIR`
and the arguments below; run 49 has `--aim copy`. The machine was shared, with a load average of 20 to 150 on 32 cores.
Since `b6bdc7d` the checker has only gained the checks of a source, so it is as strict as it was. None of these runs changed it.

On an idle cluster the audit's largest `COPY` ends before any read is served beside it. So some runs used a copy of the tree that was
altered by hand, with one `COPY` in 8 huge and not one in 20. In *larger* it has 800,000 lines. In *slowed* a load counts as large from
100,000 rows, shows at once, and is fed 2,000 rows at a time (run 52), 500 (run 53), or 500 and at most every 0.4 s (runs 55 and 60).
Those four served 73, 289, 89 and 142 statements in the middle of a load.

| # | Commit | Seed | Arguments | Answers | Result | Longest wait to write, and to see, s |
|--:|---|--:|---|--:|---|---|
| 47 | b6bdc7d | 1 | `stuttering_follower stuttering_coordinator slow_network_at_follower slow_network_at_coordinator old_disk_with_one_dead` | 18,349 | **Failed** (j), (l) | 5.6, 8.2 |
| 48 | 8ed984c | 401 | `kill_coordinator freeze_coordinator cut_off kill_follower kill_all old_disk wiped_disk` | 11,023 | Passed, though (j) was not yet fixed | 2.9, 3.1 |
| 49 | 8ed984c | 402 | `stuttering_follower kill_coordinator slow_network_at_coordinator old_disk_with_one_dead kill_all` | 11,347 | Passed, likewise | 3.0, 5.9 |
| 50 | c652789, with the fix of (j) | 1 | as 47 | 17,086 | Passed | 4.5, 6.9 |
| 51 | as 50, larger | 403 | `kill_coordinator kill_follower cut_off kill_all` | 6,501 | Passed | 2.7, 3.9 |
| 52 | 3accea6, slowed | 404 | as 51 | 6,682 | Passed | 2.2, 3.7 |
| 53 | 9132598, slowed | 405 | `kill_coordinator freeze_follower kill_all flicker` | 18,635 | **Failed** (l), (m) | 5.4, 12.9 |
| 54 | as 50 | 406 | `--source kill_coordinator old_disk_in_a_majority slow_disk_at_coordinator wiped_disk mute` | 11,176 | **Failed** (k) | 3.0, 3.6 |
| 55 | ac29bdc, slowed | 407 | `kill_coordinator kill_follower kill_all kill_coordinator` | 3,486 | Passed | 5.0, 6.3 |
| 56 | ac29bdc, with the fix of (k) | 406 | as 54 | 8,552 | Passed | 8.3, 9.4 |
| 57 | 5abb1c1 | 408 | `--source kill_coordinator freeze_coordinator old_disk kill_all` | 6,516 | Passed | 3.2, 4.4 |
| 58 | 5abb1c1 | 409 | `stuttering_coordinator cut_off old_disk_with_one_dead wiped_disk` | 8,564 | Passed | 4.3, 4.3 |
| 59 | 06689f2 | 410 | `--nodes 5 kill_coordinator freeze_follower slow_network_at_follower` | 11,162 | **Failed** (n) | 3.9, 12.5 |
| 60 | 06689f2, slowed | 411 | `kill_coordinator kill_follower kill_all` | 3,156 | **Failed** (l) | 2.4, 5.0 |

Runs 57 to 60 came after the last fix. No run after 47 found a wrong row or a lost write.

**(j) A repeatable read saw two points. Fixed (3accea6).** During a large load it read the load's views from before it, and other tables at the
newest point. No update was lost: the counters were newer than the point that they were judged by. A single statement was refused with
`55000`, and by the code a view could lack its connection's own writes. Such reads now wait for the load, or fail with `40001` if the transaction
has already seen the other point. `LargeTransactionIT` expected the `55000`, and now expects the wait; whoever made the fix changed it.

**(k) A source's view was called 0.2 s behind, and lacked 7.6 s. Fixed (e878119).** The source had just caught up, and its commits were young
but could not be read yet. `ProgressTest` has those figures. The window is short, so runs 56 and 57 are weak evidence.

**(l) A `DELETE` gave the warning `01000` and not an exact count. [Since fixed](bugs/delete-count.md), and at first partly (8e9f7d6).** It then waited if a swap or a failover has taken the point
before a load away. It still warns when the connection's own older writes are behind the load, as [documented](../docs/clients.md#differences-from-postgresql);
that is the only such case left in the code, so we take run 60 for it. The audit counts the warning as `CLEAR_ERRORS`. Waiting would stop such writers for the rest of the load.

**(m) A load's own views were not fresh for 12.9 s. Open.** The slowed load took 21 s. The guarantees list this exception, but promise 2 has only that of a rebuild.

**(n) With one slow network, a healthy node showed no new write for 12.5 s. Open.** The slow node was found after 5.8 s, and new reads avoided it from
then on. Reads that had begun before took 11 to 29 s, and held up both readers of one node. Most likely they went on reading from the slow node,
as nothing fails or moves a read when its node is found slow.

**Not shown.** The audit has no view that is set aside, no two migrations that build at once, and no check of a `DELETE`'s count. Its backfills are
of a few thousand rows. These runs had no full or damaged disk, no lost host and no power cut.

## 2027-01-05: the list of promises, at bc1301d8

[promises/run](../promises/README.md) judges a record against the numbered [list of promises](../promises/PROMISES.md). This run was made by someone who
wrote none of the code, at commit bc1301d8, with `--seed 51329 --jobs 3`. It was made once, from the copy that `promises/` was taken from, and no bound was changed.
Each scenario had two or three cores, which other work shared, and the load average was 94 to 192 on 32 cores. **The run is incomplete**, as time ran out.

**No scenario that was judged had a wrong answer, a lost write, or a node that exited.** Bounds on time were broken in all but one.

| Scenario | Highest load | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|--:|---|---|
| `disks` | 192 | 1,483 | 3,316 | 13 | 9.7, 7.3 | **P5 and P34 broken** once (p) |
| `storm` | 192 | 3,070 | 7,343 | 23 | 12.8, 9.6 | **P10 broken** 3 times (o) |
| `crashes` | 192 | 1,448 | 5,807 | 16 | 10.9, 7.6 | **P5 and P34 broken** twice (p), **P10** twice (o) |
| `cuts` | 166 | 1,760 | 3,385 | 17 | 11.9, 7.3 | **P10 broken** twice (o) |
| `team` | 147 | 5,128 | 10,275 | 16 | 7.2, 6.0 | Held |
| `pauses` | 147 | 7,213 | 12,415 | 16 | 10.8, 5.7 | **P10 broken** once (o) |
| `mixture` | | | | | | **P50 broken** (q), and two applies had not ended after 240 s (p). **Its answers were not judged** (s) |
| `self_check`, from `promises/`, beside the others | 180 | 615 | 839 | 2 | 3.2, 10.7 | All 24 doctored records were caught. **P3 broken** in 6 checks (r) |

**Not run:** `steps`, `budgets` and `heavy`, which were begun and stopped unjudged; `large`, `large_faults` and `slow`; and all twelve short probes.

**(o) One transaction took 10.0 to 12.8 s.** Seven of the eight were traced. Each updates the shared counter, a statement at a time. Six spanned the start of a
fault, and six ended in `40001`. No blind ingest writer on a healthy node waited 10 s. Such transactions often took 4 to 7 s without any fault, so the load
is the likely cause, but no quiet run has shown that.

**(p) `apply` had not ended after 240 s.** None of the five had hung: each still advanced, or ended soon after. The three in `disks` and `crashes` had 8% of the cluster, and met three or four
outages. In `disks` the scan for a window began again though checkpoints had saved it, and 586,211 of its 782,903 rows read were redone. In `crashes` one redid
297,324 rows, and the other none. These backfills had not finished, so P6 as it is judged held.

**(q) The cluster did not call itself healthy for 120 s after a restart.** The node was back, voted, and had no replica behind, but led no shard. It was given some
216 s after its return, as a large `UPDATE` ended. `Generations.review` moves no leader during a large load, and these came back to back, which is the
likely cause. Meanwhile the rebuild of a view that was set aside took 357 s, and redid at least 713,846 rows.

**(r) A view lacked a write for 10.7 s**, beside a `COPY` of 219,340 rows into its table, which took 13 s. There was no fault.

**(s) The checker lost the record of `mixture`.** It gave the scenario up after (q), but its large writers went on, and changed the record while it was being
saved. They are now told to stop. That changes no bound or judgement, and `mixture` has not been run since.

**Seen, but not judged.** After a crash of all nodes it took 14 to 49 s from the last node's opening its ports until there was a coordinator. The cause was not found.
With no data, and a load of about 130, three tries took 6.2 to 7.7 s, against 5.0 to 6.0 s at 40f579d.

**A wrong probe.** An older probe of `DELETE`'s count, which is not in the project, deletes the keys -70001 to -70004 as absent. Its own set-up inserts
-160000 to -60001, so the count of 5 that it rejects is right. `delete_count` here names keys that nothing inserts, and is unchanged.

## 2027-01-05: the list of promises again, at 8aae9e03

Made once, by someone who wrote none of the code, at commit 8aae9e03, with `--seed 77402 --jobs 6`. No bound was changed. Each scenario had four cores,
and the project's tests ran beside it. The load average rose from 26 to 207 on 32 cores. **The run is incomplete**, as it was stopped after 12 minutes.

**No scenario that was judged had a wrong answer, a lost write, or a node that exited.** Bounds on time were broken in six of the eight.

| Scenario | Highest load | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|--:|---|---|
| `budgets` | 124 | 2,298 | 5,318 | 12 | 6.4, 4.9 | Held |
| `steps` | 124 | 3,978 | 4,660 | 4 | 6.7, 4.9 | Held |
| `heavy` | 124 | 2,544 | 4,673 | 2 | 23.4, 24.2 | **P3, P10 and P26 broken** (t, u) |
| `mixture` | 124 | 2,770 | 4,795 | 7 | 23.6, 50.1 | **P3, P10 and P25** (t, u, v), **P5 and P34** (w) and **P50 broken** (x) |
| `large` | 207 | 15,703 | 14,844 | 0 | 9.2, 126.7 | **P3 broken** (v) |
| `large_faults` | 207 | 9,502 | 10,840 | 3 | 14.1, 95.9 | **P3** (v), **P10 and P25 broken** (y) |
| `slow` | 207 | 1,035 | 3,179 | 10 | 19.6, 16.3 | **P3, P10 and P49 broken** (y) |
| `storm` | 207 | 1,137 | 3,537 | 6 | 52.6, 33.2 | **P3, P10 and P50 broken** (z) |

**Begun, and stopped unjudged:** `disks`, in which one `apply` had already not ended in time, as in (p); `crashes`, `cuts`, `pauses` and `team`.
**Not run:** all twelve short probes, and `self_check`.

**(t) A heavy write held up the other views for up to 24.2 s, and writers for up to 23.4 s.** It did so in all four rounds of `heavy`, each time before any
fault. Two to four generations were abandoned, as "an epoch had too much to do", before the view was set aside, which took 11 to 23 s from the write.
In `mixture` it took 33 s, with a pause of the coordinator in between, and ingest waited 23.6 s. How much of this is the machine's load is not known.

**(u) Views that were set aside had no rebuild under way for 36 s in `heavy`, and 84 s in `mixture`**, by the judge's count. In the first, a migration of that view
was running at a share of 3%. In the second, other migrations were running or queued, and the rebuild began 52 s after the view was set aside.

**(v) Views of a table under a large load lacked other writes for up to 126.7 s**, beside an `UPDATE` of 897,300 rows. In `large_faults` it was 95.9 s, and in `mixture` 50.1 s.
It is a known issue.

**(w) `apply` had not ended after 240 s.** It had not hung. It was queued for 199 s, in part behind later migrations, "as the cluster may not be able to keep both fresh",
and had begun to fill 4 s before the bound.

**(x) The cluster did not call itself healthy for 120 s after a restart**, as in (q). Leaders were moved back only 119 s after it, and large statements had come back to back.
In the last status each node led two shards, but a view was still set aside. The checker then gave `mixture` up, in its fifth turn, and judged the record so far.

**(y) Transactions that update the counter waited over 10 s**, as in (o): twice in `large_faults`, and three times in `slow`, where reads also lacked a write for up to 16.3 s.
They were not traced.

**(z) In `storm`, a writer waited 52.6 s, ingest 31.3 s, and a view lacked a write for 33.2 s.** Later the cluster did not call itself healthy for 120 s after two followers
were killed, and the scenario was given up in its second turn. All five nodes were back with no replica behind, but one was marked as having a slow disk, and led no shard.
Neither was traced. The five nodes shared four cores on an overloaded machine, but no quiet run has shown that this is the cause.

## 2027-01-05: the findings' probes, at 5494bd9d

The 68 black-box probes of the findings on lost data, wrong answers and access were run once, beside CI. 66 passed.

- The probe of `DELETE`'s count behind a load failed. It is the wrong probe that is described above. Its copy with keys that are really absent passed.
- The probe of M4 could not judge, as its rebuild ended after 8.5 s; it saw no wrong row until then. With three times the rows it passed.

`WrongVouchIT` failed twice on a machine with a load of about 100. Once it timed out while founding, for a reason that was not found. Once the restarted node was
counted as slow in its network for all the 45 s that the test waits. The test was not changed.

## 2027-01-05: the list of promises, in full, at 0caf2410

Made once, by someone who wrote none of the code, with `--seed 7351 --jobs 7`, from the copy that `promises/` was taken from. No bound was changed.
Nothing else ran on the 32 cores. Each scenario had four or five of them, and the run took 10 minutes. Its own threads took the load average to 119.

**There was no wrong answer, no lost write, and no node that exited.** P3, P6, P10, P25, P26 and P49 were broken.

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `pauses` | 9,164 | 14,096 | 16 | 4.1, 4.0 | Held |
| `storm` | 4,829 | 7,425 | 29 | 7.4, 6.2 | Held |
| `steps` | 5,800 | 4,452 | 4 | 2.7, 2.8 | Held |
| `disks` | 1,673 | 2,881 | 17 | 6.9, 4.7 | Held |
| `cuts` | 3,313 | 3,755 | 36 | 5.0, 4.3 | Held |
| `budgets` | 2,012 | 3,028 | 12 | 4.7, 3.6 | Held |
| `self_check` | 950 | 779 | 2 | 1.4, 4.4 | Held, and every doctored record was caught |
| `crashes` | 4,847 | 8,471 | 15 | 4.1, 6.7 | **P6 broken** (aa) |
| `team` | 3,781 | 6,453 | 16 | 4.9, 3.7 | **P6 broken** (aa) |
| `heavy` | 2,354 | 2,747 | 2 | 13.0, 13.3 | **P3, P10 and P26 broken** (ab) |
| `mixture` | 10,589 | 10,688 | 20 | 18.9, 31.0 | **P3, P10 and P25 broken** (ab, ac) |
| `large` | 9,320 | 6,395 | 0 | 6.9, 23.4 | **P3 broken** (ac) |
| `large_faults` | 8,156 | 6,529 | 3 | 5.9, 23.9 | **P3 broken** (ac) |
| `slow` | 3,011 | 4,778 | 45 | 9.1, 11.2 | **P3 and P49 broken** (ad) |
| The twelve short probes | | | | | Eleven held. **`hidden_writes` is broken** (ac) |

**(aa) After a resume, `history` counted more and more rows of a saved backfill as redone, with no further fault.** One migration with one failover read 515,786 rows,
where one without read 298,176, and 88,940 counted as redone. The likely cause, from the figures and the code, is that one fill has two backfills. They share a scan, but resumed
ones do not, so all that was left is read twice. When the first ends, its rows drop out of `rowsKeptByFill`, and `MigrationBuild` takes the other's new rows for
repeats. If so, no finished range was read again, and it is the count (P41) that is wrong.

**(ab) A heavy write held up other views and writers, as in (t), so the machine's load was not the whole cause.** Nothing is published while the heavy epoch is tried twice, or four times
beside a migration of its view. A try took 2.4 to 5.4 s in `heavy`, where three rounds of four passed the bound, and 5 to 8 s in `mixture`. In one case of each, the coordinator
was killed as well. Blind writers of `mixture` then had nothing acknowledged for 13.9 s. Its views that were set aside also had no rebuild under way for 38 s.

**(ac) Views of a table under a large load lacked other writes**, as in (v): for 23.4 s beside an `UPDATE` of 1.5 million rows, and 23.9 s beside two `COPY`s of 498,500.
In `mixture` it was 31.0 s, beside an `UPDATE` of 79,760 rows that met a heavy write and two faults.

**(ad) With a follower's link capped at 500 kbit/s, healthy nodes lacked a write for 11.2 s.** It took 9 s to call that node slow, and one test of its network took 4.3 s.
Reads waited for it until then, and were fresh within a second after.

## 2027-01-05: the promises that had no check, at 0caf2410

Ten new scenarios were each run once, and `vouch` again after a correction, with `--seed 7352`, by someone who wrote none of the code. **Two ran at a time on the same four cores**, which is
under half of what the others get, and other work took the machine's load to 94. So their times say little, and the bounds must be judged again on an idle machine.

**There was no wrong row, no lost write, no node that exited without cause, and nothing was allowed without its role.**

| Scenario | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|---|---|
| `upgrade` | 5,926 | 41 | 19.6, 24.5 | **P3, P44 and P55 broken** (ae), and P10 (ag) |
| `kafka` | 1,331 | 11 | 8.8, 52.1 | **P3 broken** (af). P57 to P59 held |
| `members` | 3,341 | 7 | 19.4, 26.6 | P3 and P10 broken (ag). P52 held |
| `elections` | 3,999 | 28 | 26.1, 9.9 | P10 broken (ag). P7 held, and both partings followed an election |
| `full_disks` | 3,106 | 21 | 12.6, 7.1 | P10 broken (ag). P53 held, with seven exits on a full disk |
| `access` | 2,157 | 0 | 10.2, 7.0 | P10 broken (ag). P60 to P65 held, over 2,091 requests that were allowed and 2,876 that were refused |
| `restores` | 1,637 | 7 | 9.7, 15.7 | P3 broken (ag), and P4, P15 and P35 by a mistake of the judge (ah). P56 held |
| `vouch` | 2,093 | 11 | 11.5, 11.3 | P3 and P10 broken (ag), and P51 by a mistake of the scenario (ai) |
| `vouch`, as mended | 1,734 | 18 | 9.8, 6.2 | Held. For its second half it had the four cores to itself |
| `damage` | 2,130 | 11 | 13.0, 8.6 | P10 broken (ag). P13 held, with 47 flipped bits |
| `replaced` | 3,090 | 0 | 6.6, 5.4 | P3 broken: the long load's views were stale for 206 s, as in (ac). All three disks went during it, and nothing was lost |

**(ae) The upgrade stopped a right view, and rolled its migration back.** The first coordinator of the new release set aside a view of whole numbers, with a join on
a formula and a left join, as "computed by another release". It could not be read for 14 s, and its admitted patch exited with 4. No flag allowed a stop. Most likely the new
planner plans it otherwise (`OutdatedViews`). The documents allow the setting aside, but P55 says that no migration is lost. [It has been fixed since](bugs/state-under-other-semantics.md#right-views-were-set-aside-and-their-migrations-rolled-back).

**(af) After each failover the Kafka source took 6 to 21 s to read again**, so its views lagged by up to 34.9 s, which was during a reset. Twice it retried while the broker was up, as `describeConfigs`
had timed out after 5 s. The check holds Kafka's records to P3's 10 s, though the documents promise only that the lag is told. The 52.1 s include 40 s of the broker's outage:
the source had not resumed when the broker was killed. The scenario now waits for that first, and has not been run since.

**(ag) Bounds on time.** All but one of the examples that the judge printed for P10 are transactions that update the counter, as in (o). Views lagged most beside a `COPY` of 79,760 rows, which took 20 and 37 s.
None was traced. A restarted node often counted as slow in its network for up to 70 s, and the cluster was not healthy meanwhile.

**(ah) The judge took a restored view for a read of the old cluster's view**, which a rebuild had stopped at an earlier point. A restored view is computed again from the tables, so it now sets
a floor only for those, if the old one may have been stopped at the backup. The same record, judged again, breaks only P3.

**(ai) The scenario expected `vouch` to help when one of two voters is lost.** It is refused, as [documented](../docs/outages.md), and nothing was lost. That turn now expects the refusal, and that an
empty folder for the lost node brings the cluster back.

Neither (ah) nor (ai) has been reviewed by anyone else. In `replaced` all nodes are excused, so the 89 s that its short `COPY` took were not judged.

Doctored copies of the records of `kafka` and `access`, with a record twice, a read that goes back, and refusals turned into answers, were each blamed on the right promise. `self_check` does not have these.

`self_check` was run last, against 0caf2410, to try the changed judge. It caught all 24 doctored records. A view lacked a write for 11.5 s beside its `COPY`, as in (ac).
P44 was broken too, since from 61f603f1 on the judge no longer lets the views of a load say that they are catching up, and that build's still do.

## 2027-01-05: the probes of failing nodes, at 71eb3026

The ten black-box probes of the group `nodes` were run once, one after another, on four cores that builds and tests shared. All passed: D7 (a disk that gives errors, and one
that is read-only), D9, D11, D12, D13, D14, D15, D17 and K15. Another cluster may have held their consoles' ports during D7's second probe and D9.

## 2027-01-05: the referee at the full rate, at 0caf2410, and the simulation

The referee ran `parcels` with `--faults --rows 20000000 --rate 60000 --checks 0 --no-verify --seed 5` on an idle machine. **It was stopped after 6 of the 12 changes**,
before its verdict on lag. The logs showed [what a failover owed](bugs/failover-at-the-full-rate.md). Healthy nodes were also called slow 13 times in 7 minutes,
as all five shared 32 saturated cores, and most such verdicts cost a generation. That is not mended.

At 71eb3026 the simulation ran from seed 700001, with `-Dsimulation.seeds=3500`. No read was wrong and no write lost. Ten seeds rolled back a hold, and one threw in `VoterKeeper`.
Both are mended, and 1,500 of those seeds were then clean.

## 2027-01-05: the list of promises, with the ten new scenarios, at df27ff8a

Made once, by someone who wrote none of the code, with `--seed 96374 --jobs 7`. No bound was changed. Each scenario had four or five of the 32 cores. The load average
rose to 123, nearly all from the check itself: other work took up to a core in the first minutes, and about four for a time near the end.
It was stopped after 16.5 minutes, so **`step_redone` and `self_check` were not judged**. All else was.

**There was no wrong answer, no lost write, and no node that exited without cause.** P3, P5, P6, P10, P34, P49 and P55 were broken.

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `slow` | 1,806 | 3,911 | 26 | 13.4, 16.0 | **P3, P10 and P49 broken** (aj) |
| `upgrade` | 1,309 | 2,878 | 28 | 23.4, 6.7 | **P10 and P55 broken** (ak) |
| `mixture` | 3,706 | 6,830 | 6 | 9.5, 9.6 | **P5 and P34 broken** (al) |
| `pauses` | 13,311 | 21,040 | 14 | 3.9, 4.8 | **P5 and P34 broken** (am) |
| `crashes` | 10,236 | 17,541 | 13 | 5.7, 5.5 | **P5 and P34** (am) and **P6 broken** (an) |
| `large_faults` | 6,916 | 6,139 | 3 | 6.2, 4.9 | Held, but only one fault of three met a load in full (ao) |
| `replaced` | 877 | 1,891 | 0 | 4.4, 4.0 | Held, but it missed its case (ao) |
| `large` | 8,353 | 6,913 | 0 | 2.9, 3.7 | Held |
| `heavy` | 1,907 | 2,993 | 2 | 4.2, 5.9 | Held |
| `storm` | 5,322 | 9,604 | 25 | 7.4, 5.9 | Held |
| `steps` | 13,231 | 10,071 | 4 | 3.1, 3.0 | Held |
| `team` | 11,468 | 17,721 | 16 | 3.2, 3.5 | Held |
| `disks` | 2,721 | 4,676 | 22 | 3.2, 4.1 | Held |
| `cuts` | 3,618 | 4,230 | 37 | 4.9, 5.3 | Held |
| `budgets` | 1,816 | 3,417 | 12 | 4.0, 4.1 | Held |
| `members` | 1,901 | 4,126 | 16 | 7.4, 5.3 | Held |
| `full_disks` | 1,255 | 2,031 | 16 | 1.7, 2.3 | Held, with seven exits on a full disk |
| `restores` | 1,002 | 1,993 | 10 | 3.9, 4.1 | Held |
| `elections` | 1,890 | 2,123 | 16 | 2.2, 2.4 | Held |
| `vouch` | 922 | 1,695 | 8 | 3.0, 3.5 | Held |
| `damage` | 848 | 1,713 | 12 | 5.9, 5.7 | Held |
| `kafka` | 1,724 | 1,515 | 21 | 3.7, 6.1 | Held |
| `access` | 2,730 | 1,787 | 0 | 3.6, 3.9 | Held |
| Eleven short probes | | | | | Held, `hidden_writes` too |

The causes below come from the logs, the records and the code. 3c61221c came after this run, and is meant to mend (aj) and (am); the check has not been run on it.

**(aj) With a follower's link capped at 500 kbit/s, a healthy node lacked a write for 16.0 s, and its blind writers waited 13.4 s.** The coordinator called the capped node down after 3.3 s,
and moved its shards, so it never called it slow. But `Prober.relieved` names only slow nodes. The third node's reads, and most likely its `DELETE`s' lookups, waited for the capped
one until its own link fell silent, 13 s after the cap.

**(ak) Between two releases, three transactions that update the counter took 12 to 27 s, and then failed with `40001`.** All began before `upgrade --finish`.
Nothing is locked at feature level 1, so they most likely lost each rerun, as in (o).

**(al) `apply` had not ended after 240 s.** It had not hung, and went live 7 s later. It was queued for 106 s, met three faults, and then waited about 40 s with all its rows read. A migration that builds
[ends only after a large load](../docs/clients.md), also one of another table. So the rebuild of a view that was set aside, and a cancelled rebuild, ended in the same second as this one,
over 80 s after their last rows were read. The view of the cancelled one was stopped for 65 s after the cancel.

**(am) A green change with a share of 8% had not ended after 240 s**, once in each. Both were still advancing. They had been admitted with estimates of 513 and 136 s, and the estimate sets the pace of a share.
Such backfills were up to three times slower than at 0caf2410: in `steps`, one read 3,200 rows a second against 10,000. Whether the code or the measured speed made the difference was not found.
The one in `crashes` also took 47 MB of disk against a forecast of up to 24 MB, with no limit set.

**(an) 1,158 rows were read again after the judge had counted a backfill as finished.** Most likely no finished step was redone. The running sum has two backfills, and the judge takes the end of the first for both.
The count of rows read was still rising when a move of leaders lost what the second had not yet saved.

**(ao) Two scenarios miss their cases.**
- In `large_faults` the kill of the coordinator came 5.6 s into a `COPY` of 19.8 s. The next kill met the `UPDATE` while it still read its rows, so it failed with `40001`, and the scenario left that slab alone.
  So "kill all, during a `DELETE`" had no `DELETE`. The same happened at 0caf2410. `mixture` did have kills and a pause in mid-load, but no crash of all and no emptied disk.
- `replaced` waits for a view that is not fresh, which a load no longer causes. The short `COPY` and all three replacements came after the long load had ended. It should wait for `large_transaction` in the status.

**The checker was reviewed, by reading.** The floor for a restored view (ah) is strict: it is left out only for reads with a warning, of a view that may have been stopped during the backup, and the tables' floor and the
version's always stay. Against the copy that `promises/` was taken from, the 65 promises' words, the bounds, and the old scenarios' workloads are unchanged. P44 is stricter. `53100` is now also accepted on a full disk, and
a node owes nothing before it joins or once it is drained; only new scenarios meet these. The wait for a load to begin looks at `large_transaction`, as its views no longer say that they are catching up.

## 2027-01-05: faults in mid-load, and `slow` again, at 3fe59bb4

To mend (ao), `replaced` and the three faults of `large_faults` now wait until the status says that a large transaction "is being applied". One that still reads its rows does not count.
They look again just before each kill. After a miss the record is still judged, and the scenario is reported as one that could not run, unless it broke a promise.
At its end `replaced` also waits for the load to leave the status. No bound or workload was changed.

Each ran once, side by side, with `--seed 96374 --jobs 3` on ten cores. CI ran on the same machine, and the load average rose to 73 on 32 cores. To end in time, `large_faults`
was given all ten cores after 295 s, when its last fault was over and the other two had ended. **There was no wrong answer, no lost write, and no node that exited.**

| Scenario | Cores | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|--:|---|---|
| `replaced` | 3 | 2,475 | 5,655 | 0 | 1.9, 1.8 | Held, with all three disks replaced in mid-load |
| `large_faults` | 3, then 10 | 7,845 | 8,043 | 3 | 6.9, 5.7 | Held, with all three faults in mid-load |
| `slow` | 4 | 2,122 | 4,559 | 30 | 7.0, 11.0 | **P3 broken** (ap) |

- In `replaced` the short `COPY` was acknowledged during the long one, after 34.6 s. The disks went with 775,245, 705,418 and 535,916 rows to go. Both loads were there at the end.
- In `large_faults` the faults came with 586,533, 590,341 and 521,216 rows to go. The `DELETE` lost its connection when all nodes were killed, and showed 43 s later.
- The long `COPY` and that `DELETE` were never acknowledged, so the judge would also accept their absence. That they took effect was read from the records.
- (aj) did not show: with a follower capped at 500 kbit/s the waits were 4.6 and 7.2 s.
- A copy of `replaced`, with loads too small to be applied in parts, reported three misses and exited with 2.

**(ap) Before any fault, a read of every row of `ranked_a` lacked a write for 11.0 s**, in one check of 3,076. The first two builds had just begun, and such reads took up to 6 s each.
The write was acknowledged during one of them. The next began 2.6 s after that, lacked it, and took 4.9 s; the one after took 3.2 s. The busy machine is the likely cause, but that was not shown.

## 2027-01-05: the referee at the full rate, and the whole list, at 1c158207

Both were run by someone who wrote none of the code. **The machine was meant to be idle, and was not.** Builds and tests ran beside them at idle priority, which
Linux honours only within one `autogroup`, so some took two cores each. From 14 minutes into the list's 17, the check's own group was given precedence.

**The referee** ran `parcels` with `--faults --rows 20000000 --rate 60000 --checks 0 --no-verify --seed 5` to its end: 12 changes, each with a fault, at a load average of up to 60.
It found **nothing wrong**, though it compared no contents. A write took at most 6.0 s to be acknowledged, and 9.0 s to appear. **Ingest fell short:** it held 15,768 of 60,000 changes a second,
against 26,000 on an idle machine before [writers were made to wait for a failover's sake](bugs/failover-at-the-full-rate.md). How much of that each cause cost was not measured.
Pauses of 1.1 to 2.7 s for garbage collection came with the loss of a healthy coordinator's lead five times. Nodes were called slow at least ten times. No other seed was run.

**The list** ran with `--seed 2869 --jobs 7`, at a load average of up to 178. No bound was changed. All 36 checks were judged, and 33 held.
**There was no wrong answer, no lost write, and no node that exited without cause.**

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `mixture` | 2,538 | 5,787 | 5 | 17.5, 17.3 | **P3, P10, P25, P50** (aq) **and P5, P34, P37 broken** (ar) |
| `storm` | 4,075 | 11,369 | 34 | 19.7, 17.8 | **P3 and P10** (as) **and P6 broken** (at) |
| `upgrade` | 892 | 2,354 | 24 | 34.5, 7.9 | **P10 and P55 broken** (au) |
| `large_faults` | 6,141 | 5,906 | 3 | 5.7, 5.3 | Held, with all three faults in mid-load |
| `replaced` | 1,406 | 2,811 | 0 | 1.9, 1.7 | Held, with all three disks replaced in mid-load |
| `crashes` | 2,531 | 6,166 | 21 | 8.6, 8.9 | Held |
| `pauses` | 4,735 | 8,696 | 20 | 3.6, 3.8 | Held |
| `steps` | 7,959 | 7,350 | 4 | 5.4, 5.9 | Held |
| `team` | 3,801 | 8,519 | 16 | 9.0, 8.7 | Held |
| `heavy` | 1,456 | 2,091 | 2 | 3.9, 4.2 | Held |
| `disks` | 1,640 | 2,880 | 16 | 4.7, 4.5 | Held |
| `cuts` | 3,602 | 4,930 | 29 | 5.9, 5.6 | Held |
| `slow` | 1,886 | 4,220 | 32 | 5.1, 9.0 | Held |
| `large` | 15,155 | 14,235 | 0 | 4.7, 5.7 | Held |
| `budgets` | 2,092 | 3,868 | 12 | 6.4, 4.5 | Held |
| `members` | 1,151 | 2,901 | 13 | 7.3, 6.5 | Held |
| `full_disks` | 1,549 | 3,063 | 28 | 4.2, 4.9 | Held |
| `restores` | 647 | 1,682 | 8 | 5.3, 5.6 | Held |
| `elections` | 2,086 | 2,386 | 28 | 1.8, 1.8 | Held |
| `vouch` | 789 | 1,461 | 15 | 1.6, 2.2 | Held |
| `damage` | 1,813 | 3,162 | 18 | 6.6, 7.7 | Held |
| `kafka` | 2,669 | 1,653 | 37 | 3.4, 5.0 | Held |
| `access` | 3,200 | 1,839 | 0 | 3.6, 3.8 | Held |
| `self_check` | 1,052 | 933 | 2 | 1.3, 1.8 | Held, and all 24 doctored records were caught |
| Twelve short probes | | | | | Held |
| `mixture` again, on four cores of its own | 8,431 | 9,526 | 10 | 6.0, 6.8 | Held |

`mixture` was run a second time, once and with the same seed, to tell what the other work had caused. That does not undo its first result.

**(aq) On starved cores, `mixture` recovered slowly.** A JVM took 6 to 8 s there to log its first line.
- After the last kill of all, the three nodes had no coordinator for 72 s from when the last served SQL, and the cluster was not healthy after 120 s. The term rose only by two, and nothing was logged.
  **No cause was found** then; [it was later](bugs/no-coordinator-after-a-restart.md). In the second run such elections took 4 and 6 s.
- After the first kill of all, the status said healthy 8 s before any read was answered, and 16 s before a write was acknowledged. A follower was killed in between. That is [mended](bugs/no-coordinator-after-a-restart.md).
- Beside a `COPY`, a rebuild and a node that was catching up, views lagged by 17.3 s, and a transaction on the counter waited 17.5 s.

**(ar) Three times `apply` had not ended after 240 s**, as in (al). Two migrations stood at 99% beside one `COPY` after another, and the third was queued. One was then cancelled, which counts against P37 only because
its `apply` had been given up. A view was set aside for 405 s. In the second run a rebuild still took 197 s, and that view was set aside for 180 s.

**(as) With two of five nodes killed, a view lagged by 17.8 s, and a writer waited 19.7 s.** The new coordinator called itself slow in its network after 2.5 s, and handed over the lead.
That took another election, so the generation that served began 10.5 s after the first kill. A view also lagged by 10.1 s beside a kill and a cut, which was not traced.

**(at) The judge was wrong about P6, here and most likely in (an).** A running sum has two backfills, its state and a test of its rows, and the status adds up their work. They share a pass at first, but resume with one each.
- In `pauses` the view read 29,305 more rows after the judge had counted it as finished. A loss then would have given (an), whose record is gone.
- In `storm` a move of leaders came just after both scans had ended, before either was attached. 153,578 rows were read again, which fits one range of each, and the second was still at that when the first finished. No generation began in between.

**(au) Before `upgrade --finish`, four transactions on the counter took up to 34.5 s**, as in (ak).

### The check of P6 was replaced
It counted any rise of `rows_redone` after a view's first backfill had finished. It still does, with two exceptions, each bounded:
- While the view is seen to read new rows, it may lose those that no checkpoint had held for 2 s. After its last row it may lose none.
- If it was reading lost rows when the backfill finished, it may go on in that generation, up to what no checkpoint had held for 15 s, the longest range. The samples now have the generation.

| Record | Old check | New check |
|---|---|---|
| `storm`, with the generations filled in from its logs | Broken | Held |
| `pauses`, doctored to lose 1,158 rows while the second backfill scans | Broken | Held |
| The same with 400,000 rows | Broken | Broken |
| The other 23 records | Held | Held |

`self_check` has four more doctored records, which pass a bound by one row. The new judge caught all 28 in this run's record.

### The probes of lost data, wrong answers, access and large loads
All 78 were run once at 1c158207, two at a time on four cores. **76 passed:** 21 of 21 for lost data, 39 of 41 for wrong answers, 6 of 6 for access and 10 of 10 for large loads.
The other two are wrong themselves. Both copies are reviewed below.
- M4 could not judge, as before: its rebuild ended after 8.2 s. A copy with three times the rows passed.
- The second probe of K5 **failed** with `DELETE 5`, which is the right answer: its own set-up loads the four keys that it takes to be absent. A copy with keys that are absent got `DELETE 1`, in mid-load.

## 2027-01-05: changed tests, reviewed by someone who did not change them

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The check of P6 (5a1f150c) | Yes, for a running sum: in three records it read on after its checksum view had begun. | **No, so it was tightened**; see below. |
| The probe of M4, with three times the rows | It could not judge, as its rebuild ended too soon. | Yes. Nothing else differs, and it fails at 40f579d, listing every truck. |
| The second probe of K5, with other keys | Yes. Its set-up loads the keys from -160,000 to -60,001, four of which it took to be absent. | Yes. It fails at 40f579d, with `DELETE 5` and the warning. |
| `KnownMigrationBugsTest` (d59d7ad0) | Yes, it required a scan to start again. | Stricter: 1,300 rows in all, where it allowed as many after the crash. The deleted case has an exact successor in `ResumeTest`. |
| `aMigrationDoesNotBeginAgainBeyondItsLimitOnDisk` (4bd817bc) | Yes, it required that an admitted migration be abandoned on an estimate. | Yes. The same set-up must now end as done, and the audit lost its exception for it. |
| `SpeedTest` (4bd817bc) | Its estimate had a bound of 0 on disk, which `late` now reads. | Yes. No assertion changed, and there is one more. |
| `EventDrivenGateway` | No. It follows the real gateway. | Yes. It asserts nothing. |
| `RandomRun` | No. It gained kinds of run, and one gained holds. | Yes, but 9655fa81 began the loads of `withLongLoadsOfOneTable` later. That is undone, and the same seeds pass. |
| `MigrationAudit.mayMakeWay` (b71ef51b) | Too weak: it let a migration make way though another kept the rebuild waiting. | Stricter, by reading. The sum of bounds includes the migration's own, which was all that it asked before. It still leaves out the rebuild's own time. |
| `OutpacedTest.itEndsTooIfThereAreNoOtherWrites`, now expected to fail (b71ef51b) | In part: it required that all ingest wait for over 10 s. That the migration ends was right, and is an open bug again. | It still requires the end, within one minute and not five, but no longer checks the views afterwards. It fails for its reason: alone the build takes 22 s, and beside the writes it had begun again 14 times after five minutes. Writes that pass at first are now tested only beside other ingest. |
| `CutsTest.oneThatDebeziumAnnounces…` (29c48b08) | Yes. It sent the ends out of order, and `Boundaries` reads only a topic of one partition. | Yes, by reading. The assertions are the same, and still need the wait for an end and for a stalled partition. The old order now means a lost end, and has a test of its own. |

**The check of P6 let two doctored records pass, which the old one caught.**
- Its 15 s are more than most of these scans take, so a scan that was saved every second could start again from nothing. The bound is now 2 s more than the longest that
  the view's saved rows stood still before the loss, and still at most 15 s.
- Its exceptions held for every kind of view. Only a running sum has a second backfill: no ranking, `lag` or grouping read on in any record. They now hold for that alone.

`self_check` has both records, and catches all 30. `storm` and the doctored `pauses` are judged as in the table above.
Neither the old nor the new check sees ranges that are redone before a view's first backfill has finished. `ResumeTest` does.

**`mixture` was run once more at 0b61aa9d**, with the same seed, on four cores, at a load average of about 110. There was no wrong answer and no lost write. P50 held: the cluster was
healthy 17 and 29 s after the kills of all. P6 held under the tightened check. Two breaches remain, which were not traced:
- **P3, P10 and P25.** After the coordinator was paused beside a `COPY`, views lacked a write for 10.9 s, and a transaction on the counter waited 12.6 s.
- **P5 and P34.** One `apply` had not ended after 240 s. It was queued for half of that, met a pause and a kill of all, and went live a second later.

### `heavy`, `budgets` and `steps` after the fix for outpaced migrations
On four cores that builds shared, at loads of 73 to 210. No answer was wrong and no write lost. No view lagged by over 5.7 s, and no writer waited over 5.0 s.

| Scenario | Seed 7411, at 68214ead | Seed 7412 |
|---|---|---|
| `heavy` | Held | **P3 broken**, at 68214ead |
| `budgets` | Held | Held, with the mended rules for who waits |
| `steps` | Held | Held, likewise |

`heavy` found views "stale for 51 s with no rebuild under way". The log has a person's edit of those views building them for the last 44 s of that, in part on two nodes,
at a load of up to 183. The judge counts only the cluster's own rebuild. It was not changed, and the run was not repeated.

## 2027-01-05: single runs between 1c158207 and 3b836f90

Each was made once, on a shared machine, by someone who made or attacked a fix, and is recorded from their log or account. "About" means a working tree near that commit.

| What | Commit | Seed | Result |
|---|---|--:|---|
| `upgrade` | after f0e9113d | 2869 | Held. A writer waited 8.5 s at most, against 34.5 s in (au) |
| `upgrade` | about 5084d213 | 8143 | Held |
| `upgrade` | about 445f6dd5 | 4417 | Held, narrowly: a view lagged by 9.9 s, at a load of 124 |
| `vouch`, `disks`, `access` | 245148c7 | 4471 | Held |
| `slow`, `kafka` | after the fix of false verdicts of "slow" | 2869 | Held |
| `large`, `large_faults` | 6e9b0a66 | 4177 | Held |
| `mixture` | about 6e9b0a66 | 2869 | **P3, P5, P34 and P44 broken.** Two `apply`s [passed 240 s](bugs/migration-begins-during-a-load.md#a-migration-ended-only-after-a-load), and a view said that it was catching up for 133 s beyond that |
| The probes of the group `changes` | about 6e9b0a66 | | 19 of 19 passed |
| Random edits against PostgreSQL (`edits --random`) | about c0c0a211 | 201 new ones | 200 passed, and one was void, as PostgreSQL timed out. An earlier run was discarded: the tree was built under it, which failed one seed |
| The clients | about c0c0a211 | | 16 of 16 passed |

## 2027-01-05: the whole list after the last fixes, at 3b836f90

Run once by someone who wrote none of the code, with `--seed 7346 --jobs 7`, in 15 minutes. A simulation took some 19 cores when it began, and had gone five minutes later.
Even alone the check kept the load average near 120 on 32 cores. No check was changed, and nothing was run again. All 36 checks were judged, and **34 held**.
**There was no wrong answer, no lost write, and no node that exited without cause.** The referee and the findings' probes were not run here.

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `mixture` | 5,323 | 8,527 | 5 | 11.5, 91.5 | **P3, P5, P25, P34, P37, P44** (av) **and P3, P10, P25 broken** (aw) |
| `heavy` | 1,591 | 2,579 | 2 | 4.3, 4.3 | **P3 broken** (ax) |
| `large_faults` | 7,817 | 7,772 | 3 | 6.9, 5.3 | Held, with all three faults in mid-load |
| `replaced` | 1,222 | 2,366 | 0 | 1.2, 1.1 | Held, with all three disks replaced in mid-load |
| `crashes` | 2,086 | 5,703 | 17 | 3.6, 4.2 | Held |
| `pauses` | 10,847 | 17,492 | 16 | 4.4, 4.5 | Held |
| `steps` | 4,840 | 4,203 | 4 | 5.1, 5.8 | Held |
| `team` | 4,029 | 7,677 | 16 | 9.5, 8.6 | Held |
| `storm` | 6,014 | 10,717 | 37 | 8.1, 9.5 | Held |
| `disks` | 1,362 | 2,647 | 10 | 4.0, 4.8 | Held |
| `cuts` | 4,404 | 4,800 | 40 | 3.7, 4.3 | Held |
| `slow` | 2,906 | 4,808 | 45 | 5.8, 7.9 | Held |
| `large` | 9,302 | 7,213 | 0 | 2.4, 3.4 | Held |
| `budgets` | 1,739 | 3,240 | 12 | 3.7, 3.9 | Held |
| `members` | 1,455 | 3,445 | 14 | 7.8, 5.8 | Held |
| `upgrade` | 1,483 | 2,684 | 30 | 6.5, 7.4 | Held |
| `full_disks` | 1,498 | 2,569 | 18 | 2.4, 2.6 | Held |
| `restores` | 462 | 992 | 4 | 4.4, 5.8 | Held |
| `elections` | 1,555 | 1,852 | 25 | 2.6, 2.1 | Held |
| `vouch` | 782 | 1,725 | 14 | 2.6, 4.8 | Held |
| `damage` | 699 | 1,411 | 10 | 4.1, 4.3 | Held |
| `kafka` | 2,273 | 1,609 | 45 | 3.5, 4.5 | Held |
| `access` | 3,336 | 1,946 | 0 | 3.5, 3.5 | Held |
| `self_check` | 755 | 792 | 2 | 1.4, 1.6 | Held, and all 30 doctored records were caught |
| Twelve short probes | | | | | Held |

**(av) Three `apply`s had not ended after 240 s**, beside large transactions of `items_b` that followed each other, and seven faults. Their migrations took 275 to 283 s, and all ended within a second of the last `COPY`.
- Two changed views of `items_b`. That is the known issue "A migration can end only after a large transaction of a table that it reads".
- **The third, a rebuild of `grouped_a`, reads only `items_a`. No known issue covered it at this commit, and it has no test.** It had read its rows after 14 s and was cancelled after 85 s, but took 281 s to end. Three rebuilds of another view of `items_a` began and ended meanwhile.
  The live version still retained the old state of `ranked_b`. A rebuild frees such state, so its footprint takes in the tables below that, and it waits for their loads.
  The planner alone shows this: for these edits `PlanFootprint.dependsOnAny(items_b)` is true, and is false if nothing is retained or the change is green. That this held up the run is inferred.
- The judge excuses a stopped view only until `apply` has been given up. So the rebuild's last 91 s count against P3, P25 and P44, and its `cancel`, which did roll back, against P37. The view said that it was catching up.

**(aw) Faults held up views for up to 13.0 s, and a transaction on the counter for 11.5 s.** Three nodes shared four cores with large transactions and three or four migrations.
The known issue "On a machine with several times more work than cores" covers these.
- 13.0 and 11.5 s: a move of leaders and a heavy write cost three generations in 6 s.
- 11.0 s: the coordinator was killed when the views were 4.8 s behind. The next generation began 3.5 s later.
- A view was set aside for 48 s before its rebuild began, where 30 s are allowed. All nodes were killed in that time, and then the coordinator. Neither of the first two coordinators lasted over 12 s more, and the third began the rebuild after 11 s.

**(ax) A view was set aside for 32 s "with no rebuild under way"**, as with seed 7412 above. A person's migration of that view began again after 4.5 s, and built it in 28 s. The view said that it was catching up.
The judge counts only the cluster's own rebuild, so we take this for its error, but it stands as broken. No known issue covers it.

### P6 was judged twice
A second review found the present check of P6 looser than that of 1c158207. Two made-up records pass it: a running sum that redoes two saved ranges, and one that redoes its whole saved scan after its saved rows had stood still for 14 s.
So all 24 records were also judged by the checker of 1c158207. **P6 held under both,** and their other verdicts are the same.
Neither sees a saved scan that is redone before a view's first backfill has ended. So "P6 held" is about whole backfills, and ranges rest on the simulation's tests.

## 2027-01-05: six checks after the fix of a rebuild's footprint, at e972e5e4

Run once by someone who wrote none of the code, with `--seed 7346`, beside CI. The load average reached 102 on 32 cores. No check was changed. **All six held.** The other 30 were not run at this commit.

| Scenario | Cores | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|--:|---|---|
| `mixture` | 6 | 10,731 | 9,357 | 5 | 6.2, 6.5 | Held |
| `team` | 5 | 3,549 | 5,286 | 16 | 3.2, 3.4 | Held |
| `crashes` | 5 | 2,468 | 5,434 | 17 | 4.5, 4.8 | Held |
| `budgets` | 5 | 2,259 | 4,082 | 12 | 2.9, 3.7 | Held |
| `window`, `rebuild_start` | 5 | | | | | Held |

**That `mixture` held does not show that (av) is fixed.** Its patch of `ranked_b` was cancelled this time, so no state of a view of `items_b` was retained. It also had six cores, not four.
Three of its `apply`s still took 140 to 205 s, mostly in the queue.

So the case was staged with a script that is not kept. A green change of a view of one table leaves retained state. A rebuild of a view of another table begins, with `--cpu-share 1%`.
Then a `COPY` of a million rows into the first table begins, and the rebuild is cancelled.

| Commit | The cancel took | It ended |
|---|--:|---|
| 5979d1f6, before the fix | 24.6 s | 0.3 s after the `COPY` |
| e972e5e4 | 8.4 s | 17 s before the `COPY` |
| e972e5e4, and a follower is then killed in mid-load | 7.6 s | 17 s before the `COPY` |

The remaining 8 s were not traced. The counts in three views were right afterwards, and so were those of a change back to the retained definition.
- A rebuild that is applied *during* the `COPY` waits for it before it begins, at both commits (20 and 23 s), as [the page on clients](../docs/clients.md) says.
- Two runs without a cancel showed nothing. At e972e5e4 the rebuild took 2 s, too little to meet the load. At 5979d1f6 the cluster could not start, as its ports were taken.

## 2027-01-05: the simulation and the findings' probes, after the last fixes
- **`RandomFaultsTest` at cb114298**, with `-Dsimulation.first=7300000 -Dsimulation.seeds=3500`: all twelve storms passed, about 10,000 runs in all.
- **The findings' probes at a2ecfc4e**, beside the full tests: 21 of 21 on lost data, 6 of 6 on access and 10 of 10 on faulty nodes passed.
- `./shunt demo` passed at a2ecfc4e on two cores, from a clean clone with an empty Maven cache.
- **Not run:** the referee's failovers at the full rate with two more seeds, its `--faults` on `larkspur`, and three new seeds for each of `large`, `large_faults` and `mixture`.
- At a2ecfc4e the probes on large transactions passed too, 10 of 10. At 29c7efa4, 71 of the 72 on wrong answers and inputs passed. The other is `delete_miscounts_behind_a_load`.

## 2027-01-05: `PromisesIT` failed at 29c7efa4, by two errors of the audit
- **"1 migrations began" for a refusal.** A change over its budget came during a large `COPY`. It was queued as number 29, and refused at its turn with exit 3, as
  [the page on teams](../docs/teams.md) says. The check took every new number for a migration that had begun. It now lets a refused rebuild have one number for each run of
  its command, if a `COPY` had been sent that reads saw only later, and `history` shows that number as refused. The live version must be the same, and no view may have stopped, as before.
- **"Not listed as a rebuild".** An `apply` lost its cluster, and exited with 5. When it was run again the migration had ended, so it printed a plan with no tables.
  For such a command alone, the check now reads the plan of that migration from `history`.

`RebuildAndHoldChecksTest` doctors each condition. The seed, timing and workload are unchanged. An independent review (model-run) agreed that both
checks were wrong, and asked for the conditions on the kind of command and on the `COPY`; a second one, that the `COPY` was committed. One gap is left: the check trusts the phase `refused` in `history`, whose work
is always empty. A rebuild that began and was then wrongly called refused is found only by a read of a view that it stopped.

## 2027-01-06: eleven scenarios at 29c7efa4, and the whole list at c411eed7

**At 29c7efa4**, a tester of the core ran eleven with `--seed 60611`, at loads of 30 to 195 on 32 cores. No answer was wrong and no write lost.
- `team`, `budgets`, `steps`, `disks`, `elections`, `damage`, `vouch`, `replaced` and `pauses` held.
- `large_faults` **broke P3**: a view lacked a write for 10.2 s, after a follower came back empty during an `UPDATE`. `heavy` **broke P3** as in (ax), with 40 s.
- That tester's own checker, with 6 seeds, 45 faults and about 245 migrations, found no lost write and no wrong answer. At loads of 60 to 195, views lacked a write for 10.8 and 11.7 s.
  Nothing was acknowledged for 13 s after a heavy write that cost four generations, and for 14 s after restarts. Writers of rows that a large statement also wrote waited 12 to 25 s, and with faults up to 53 s.

**At c411eed7**, someone who wrote none of the code ran all 36 with `--seed 70106`, seven at a time, beside CI. The list of promises was unchanged, and so was every check.
**There was no wrong answer and no lost write. 29 held, and the first seven broke.** Those ran at a load of up to 296, with about nine cores between them. The other 29 were started
one by one as cores came free, at loads of up to 256. `crashes`, `steps` and `pauses` were given up at (ay), so their later faults were not tried.

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `pauses` | 7,324 | 19,200 | 16 | 10.2, 41.0 | **P50** (ay), **P3, P5, P34, P44** (az), **and P3, P10 broken** (ba) |
| `crashes` | 1,079 | 5,043 | 9 | 11.6, 11.3 | **P50** (ay) **and P3, P10 broken** (ba) |
| `steps` | 1,110 | 2,249 | 2 | 10.9, 11.3 | **P50** (ay) **and P3, P10 broken** (ba) |
| `mixture` | 3,080 | 6,564 | 15 | 20.8, 14.8 | **P3, P10, P25** (ba), **P5, P34** (bb) **and P6 broken** (bc) |
| `heavy` | 871 | 2,643 | 2 | 14.1, 14.8 | **P3, P10, P26 broken** (ba) |
| `storm` | 3,671 | 8,609 | 22 | 19.0, 18.9 | **P3, P10 broken** (ba) |
| `team` | 6,944 | 16,127 | 16 | 15.2, 13.2 | **P3, P10 broken** (ba) |
| The other 16 scenarios, and `self_check` | | | | 6.3, 7.0 | Held |
| Twelve short probes | | | | | Held. `rebuild_start` and `medium_load` could not run at first, and were repeated once |

Those two got no healthy cluster at their start. They began together, probably on ports that overlapped, but their nodes' logs were not kept.

**(ay) The cluster was not healthy 120 s after a node had come back.** That node voted and had no replica behind, but led no shard. Leaders move only while no backfill computes
(`EpochDriver.isAtCheckpoint`), and `healthy` waits for the move. It needs no load: with no writers and one slow backfill, `healthy` was still false after 125 s, here and at 40f579d.
Without the backfill it took 4 to 5 s. In `steps`, 69 of the 120 s had no coordinator. No known issue covered this at that commit.

**(az) A cancelled rebuild took 265 s to roll back**, as it keeps its `--cpu-share` of 4%, for which 284 s were estimated. The judge gives up an `apply` after 240 s, and then no longer excuses the stopped views.
The time is as documented, but **the status showed 0% throughout**: `RunningMigration.report` counts the fills of the migration's plan, and not those of the way back. Staged alone, the count stood still likewise,
and `seconds_left` rose from 48 to 59 s until the end, which was not traced. No known issue covered these figures at that commit.

**(ba) Views and writers were held up for 10 to 21 s**, mostly by faults and heavy writes. Without one, a transaction on the counter waited 11.6 s at a move of leaders in `crashes`, and 19.0 s in `storm`, as its first migrations were planned.
Views were set aside for 45 s in `mixture` before their rebuild began, beside a kill and a `COPY`, and for 71 s in `heavy`, where a kill of all left no coordinator for 44 s.
We put these down to the two known issues on a machine with several times more work than cores. They were not traced one by one, and no quiet run was made.

**(bb) Two `apply`s had not ended after 240 s.** They were queued behind `COPY`s of their table, of which one took 211 s, and both went live later. That is the known issue "A migration can end only after a large transaction".

**(bc) A backfill "finished for 2.4 s (in a checkpoint)" was done again.** We take this for an error of the judge, but it stands as broken. The node was killed 0.8 s after the backfill was first shown finished, and the judge
counted on into the next generation. What it took for the saved backfill were 312 rows of live writes. No checkpoint had the backfill's 32,005.

**(ax) is an error of the judge.** P3 excuses a view that is mid-rebuild, whoever began the rebuild. [The page on rebuilds](../docs/rebuilds.md#views-that-are-set-aside) lets a person's migration be that rebuild,
and `Restarts.paced` then lifts its share of the processors. With seed 60611 that migration filled the view for 37 of the 40 s, and readers were told that it was catching up. The judge should also count a migration
that is filling all the views that are set aside. It was not changed, and such a change would not excuse the 45 and 71 s of (ba).

## 2027-01-06: testers, and the full tests
Three testers took the core, the clients and connectors, and the operator's tools at 29c7efa4. They reported 22 new bugs, of which only one was in the core, and that lost nothing.
Further testers then took each fix and most of its repairs, and found more, many of them caused by a fix. Each bug's file says who found it. What is still open is in the README.

| `.ci/run` at | Result |
|---|---|
| 5c491d5e | Passed |
| a51ca553 | Failed: a test that was expected to fail passed, as its bug had just been fixed |
| bb799462 | Failed, at a load of 290 on 32 cores: `WrongVouchIT` waited 45 s for `healthy`. All replicas were current, but the node that had just started was called slow in its network. The test is unchanged. [The cause was mended later](bugs/busy-node-called-slow.md#a-node-that-had-just-started-was-called-slow) |
| ea694be8 | Failed: seed 41 of `viewsThatAreSetAsideAreRightAtTheirPointAndReturnThroughAStorm` |

**Seed 41** rolled a migration back "without cause". We first took that for an error of the simulation's audit, and let the audit allow it. An independent review (model-run) of that change showed that
[the system was at fault](bugs/buffered-write-ends-a-migration.md). The audit is again as it was, and the seed passes with the fix.

**The referee's failovers at the full rate**, on `parcels` with seed 611, beside the full tests and just after 9420f857: 0 wrong, and the longest lag was 7.4 s. It held 22,445 of the 60,000 changes a second, and so exited with 1.

## 2027-01-06: the whole list at ea694be8

Someone who wrote none of the code ran all 36 once, with `--seed 81297`, seven at a time, beside CI. The load was 66 to 185 on 32 cores. The list of promises and the checks were unchanged, and none was repeated.
**There was no wrong answer and no lost write. 35 held, and `pauses` broke P5 and P34.** Later commits were not checked by this run.

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `pauses` | 5,245 | 13,176 | 10 | 8.1, 9.3 | **P5 and P34 broken** (bd) |
| The other 22 scenarios | 56,206 | 76,897 | 319 | 6.6, 8.6 | Held |
| `self_check` | 644 | 813 | 2 | 3.1, 2.6 | Held, and all 30 doctored records were caught |
| Twelve short probes | | | | | Held |

**(bd) A green change with a share of 8% had not ended after 240 s**, as in (am). It had not hung. It resumed after both pauses of the coordinator, never stood still for much over 3 s, and was at 84% when `apply` was given up, so its end was not seen.
It had no window, and was admitted with an estimate of 159 s and a bound of 577 s. So the judge gave up within the bound, but it stands as broken. No known issue covers it.
- Its first backfill read 5,200 rows a second. The second, of the view below, read only 1,100, where 21 s had been estimated for all of it. We put that down to the load, but did not trace it.
  The same kind of change in `pauses` read 5,100 and 2,000 at c411eed7, where it also passed 240 s, and 22,700 and 19,700 at 29c7efa4. The code that paces and estimates backfills has not changed since 5c491d5e.
- `apply` said "3.3k rows/s" and "about 44 s left" while the migration advanced by about 1,200 rows a second.

## 2027-01-06: after that check
Later came three fixes to how an `apply` is taken up, and [one for a write during a backfill](bugs/buffered-write-ends-a-migration.md). After the first, at 90724015, a tester ran `team` with seed 720185, and all its promises held.
Not run since that check: the scripts in the first list of findings for faults, the referee on `larkspur` with faults, a second new seed of its failovers at the full rate,
and three new seeds for each of `large`, `large_faults`, `mixture`, `steps`, `heavy` and `budgets`.

At fd2249aa, 20 of the 21 probes on lost data passed. That of S1 could not run, for want of a Python module.

## 2027-01-06: `heavy` and `team` at 2bf98133
A tester ran each once, with `--seed 738419`, on four cores. The load was up to 130 on 32 cores. **There was no wrong answer and no lost write.**

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `heavy` | 2,398 | 3,800 | 2 | 5.9, 6.2 | **P3 broken** (be) |
| `team` | 4,839 | 9,205 | 16 | 6.3, 5.8 | Held |

**(be) After a kill of all, views that were set aside had no rebuild for 43 s**, where the judge allows 30. For 28 s there was no coordinator, and the judge also counts the 7 s of those in which no node served.
Nothing hung: [a cold start on few cores takes that long](bugs/no-coordinator-after-a-restart.md#views-that-were-set-aside-waited-43-s-for-their-rebuild-not-fixed). It stands as broken, and the judge was not changed.
To find that, `heavy` was run twice more with that seed, on three cores with added logging, and busy loops from the kill on. Both broke P3 and nothing else: the first in the same way, with 76 s.
The second had more snapshots, and took 74 s there on a busier machine. Its longest wait was one of 75 s, as in (ax).

## 2027-01-06: the checks of faults at 2bf98133, and thirteen scenarios at da91cc77
The two commits differ only in documents. The machine's load was 27 to 152 on 32 cores. Nothing was repeated.

**The black-box checks of faults that were written earlier** all passed: the twelve scripts for single defects, and the scenarios `rolling_restart`, `grow`, `replace_all`, `overlapping`, `storm` (seed 40117), `source`, `backup`, `source_backup` and `slow_node`.

**The promise check**, run by a tester of the core with `--seed 80311` on four shared cores, had 52,040 transactions, 71,080 reads and 195 changes. There was no wrong answer and no lost write.

| Scenario | Result |
|---|---|
| `mixture` | **P3, P10 and P25 broken:** a lag of 13.9 s and a wait to write of 11.3 s, at kills and a pause beside `COPY`s |
| `large_faults` | **P3, P10 and P25 broken:** 28.8 s. The whole machine stood still just then, which is the likely cause, but was not shown to be |
| `heavy` | **P3 broken**, as in (ax) |
| The other ten of these thirteen, `self_check` and six short probes | Held |

That tester's own checker found nothing wrong over 24 power cuts, 31 spells of disk errors, and 3,525 statements with 46 changes beside PostgreSQL. One run on a disk that filled left replicas closed.
Two more testers took the clients and connectors, and the operator's tools. Together the three reported eight new bugs, and further testers then took each fix. Each bug's file says who found it.

## 2027-01-06: two failures on a busy machine
As reported to the next checker by those who ran them:
- **`.ci/run` at d5e969e9 failed in `PromisesIT`:** a write was unseen for 10.3 s, at a load of about 130. The test is unchanged.
- **`promises/run slow` at 7159f3c1 with `--seed 771` broke P3 and P49**, with 11.9 s. A stuttering follower took 11 s to be found. It had four cores, and the load was up to 140.

## 2027-01-06: the whole list at 249b4ee4

Someone who wrote none of the code ran all 36 once, with `--seed 460913`, six at a time, which took 17 minutes. The first eight minutes were beside CI, at a load of up to 213 on 32 cores; after that it was 53 to 142.
No limit was changed, and nothing was repeated. Later commits were not checked by this run.
**There was no wrong answer and no lost write in the 31 that ran. 26 held, five broke bounds of time, and five could not start.**

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `crashes`, `pauses`, `steps`, `storm`, `team` | | | | | **Could not start** (bf) |
| `mixture` | 1,752 | 3,925 | 12 | 29.8, 19.7 | **P3, P5, P10, P25 and P34 broken** (bg) |
| `slow` | 868 | 2,545 | 13 | 11.2, 18.9 | **P3, P10 and P49 broken** (bh) |
| `heavy` | 1,466 | 3,204 | 2 | 11.7, 11.4 | **P3, P10 and P26 broken** (bi) |
| `disks` | 842 | 2,044 | 9 | 11.1, 8.5 | **P10 broken** (bj) |
| `members` | 734 | 2,045 | 7 | 10.0, 10.8 | **P3 broken** (bk) |
| The other 13 scenarios | 31,079 | 38,441 | 157 | 9.6, 9.2 | Held |
| `self_check` | 673 | 729 | 2 | 2.0, 2.6 | Held, and all 30 doctored records were caught |
| Twelve short probes | | | | | Held |

What follows is from the logs. The load is the likely cause of the delays, but no run on a quiet machine has shown that.

**(bf) Their new clusters were not healthy after the 60 s that the check allows**, so this run says nothing about what only they test. Nodes took up to 25 s to serve, and leaders of the log lost their terms as followers took 3 to 5 s to answer.
The six clusters that were founded with them or next needed 44 to 59 s.

**(bg) Writers waited up to 29.8 s around a kill of the coordinator**, beside a `COPY` of 438,680 rows. That wait began 10 s before the kill, and the next generation started 7 s after it. Later, beside other `COPY`s, they waited 12 s at a pause and 20.3 s without a fault.
After a kill of all, views that were set aside had no rebuild for 43 s, as in (be). Two `apply`s had not ended after 240 s, as in (bb): they were queued behind large transactions, and went live 66 and 76 s later.

**(bh) A read of a whole view lacked a write for 18.9 s**, from 8 s before the coordinator began to stutter; it was replaced after 7 s more. Other waits passed 10 s with a stuttering follower and with capped links, and one lag of 13.1 s came before any fault.

**(bi) A heavy write beside a migration held writers for 11.7 s.** Three generations were abandoned in 7 s before its views were set aside. After a kill of all, views had no rebuild for 69 s, as in (be): for 46 s of those there was no coordinator.

**(bj) One transaction waited 11.1 s.** The coordinator was killed a second after it had begun a new generation to move leaders, and its successor's began 4 s later.

**(bk) A view lacked a write for 10.8 s** beside a `COPY`, while the coordinator was drained and another node was paused for 4 s.

### A test that was changed
The same checker reviewed how 55736acb changed `KafkaSourceIT.anUpdateThatChangesTheKeyMovesItsRowAndNoOther`. The old input was wrong: all rows had one record key, which Debezium never sends.
The new test has the same changes and expects the same rows, but **it covers less**: only a record key whose columns the table has. A record without a key has a test that is expected to fail; for a bare key, or one that the table lacks, no test asks that the old row goes.
With the old input the source now gets no further than the first move, which leaves out a large value and finds no row under its new key.

## 2027-01-06: the five scenarios that could not start, at 41371393
This is after the last fix. They ran together with `--seed 552817`, beside the full tests, at a load of up to 186 on 32 cores. **The four that were judged had no wrong answer and no lost write.** The causes of the waits were not traced.

| Scenario | Transactions | Reads | Longest wait to write, and to see, s | Result |
|---|--:|--:|---|---|
| `team` | 5,355 | 10,751 | 7.9, 8.5 | Held |
| `steps` | 2,468 | 3,718 | 10.4, 10.6 | **P3 and P10 broken** |
| `storm` | 1,557 | 4,721 | 25.3, 18.1 | **P3 and P10 broken** |
| `crashes` | 2,265 | 6,170 | 27.7, 19.3 | **P3 and P10 broken. P5 and P34 too:** a change with a share of 8% had not ended after 240 s, as in (bd) |
| `pauses` | | | | Stopped after 580 s, and not judged |

`.ci/run` failed at f30c1b4c, in `MembershipIT`, for [a bug that is now fixed](bugs/look-kept-a-node-from-starting.md). It passed at ff24bfe4.
Still not run: the referee on `larkspur` with faults, a second new seed of its failovers at the full rate, and the whole list on a quiet machine after the last fixes.

## 2027-01-08: `upgrade`, rewritten for the upgrade that stops the cluster
Three runs, each on four cores of a busy machine. None had a wrong answer or a lost write.

| From | Seed | Transactions | Reads | Result |
|---|--:|--:|--:|---|
| `3e0d3305` | 11 | 1,236 | 2,355 | **P6 broken**, by the judge's rule: the hold was built again after the conversion |
| `40f579d` | 12 | 3,991 | 10,536 | **P2, P5, P34, P41, P50 and P55 broken:** the conversion never ended |
| `40f579d`, after the fix | 12 | 1,449 | 2,608 | Held |

The first is what the conversion is meant to do, so the judge now counts only the backfills that finish after it has begun. That changes a test, and nobody else has reviewed it.

The second was a deadlock. A queued rebuild, or a queued change with a budget, keeps new large loads out until its turn. The import writes large loads, and
the queue waits for the import. Our first guess was that any hold would do it, and a hold alone converted well: a migration that had begun loses its budget when
it is queued again. An unfinished rebuild over 400,000 rows showed it on one node. The fixtures are too small for a large load; `LedgerTest` has the case.

## 2027-01-08: the whole list at f1eca420

Someone who wrote none of the code ran all 37 once, with `--seed 8317` and `--old` at `3e0d3305`, seven at a time, which took 10 minutes. The machine was otherwise mostly idle, and the load was up to 118 on 32 cores.
No limit was changed, and all of them finished. Later commits were not checked by this run.
**There was no wrong answer and no lost write. 35 held, `slow` broke P10 and P49, and `crashes` broke P6.**

| Scenario | Transactions | Reads | Changes | Longest wait to write, and to see, s | Result |
|---|--:|--:|--:|---|---|
| `slow` | 3,302 | 4,998 | 56 | 14.0, 7.0 | **P10 and P49 broken** (bl) |
| `crashes` | 1,917 | 4,107 | 19 | 3.2, 3.8 | **P6 broken** (bm) |
| `heavy` | 1,559 | 1,863 | 2 | 3.5, 3.6 | Held |
| `mixture` | 1,826 | 3,320 | 13 | 6.6, 7.5 | Held |
| `steps` | 4,412 | 3,395 | 4 | 3.6, 4.1 | Held |
| `pauses` | 4,306 | 6,726 | 17 | 3.2, 2.9 | Held |
| `storm` | 3,990 | 6,350 | 28 | 4.2, 4.7 | Held |
| `team` | 3,323 | 5,714 | 16 | 4.0, 4.2 | Held |
| `disks` | 1,325 | 2,179 | 14 | 3.1, 3.3 | Held |
| `budgets` | 1,952 | 2,995 | 12 | 3.5, 3.4 | Held |
| `members` | 994 | 2,270 | 8 | 4.1, 4.6 | Held |
| `cuts` | 2,866 | 3,351 | 37 | 3.9, 4.0 | Held |
| `large_faults` | 5,043 | 4,314 | 3 | 3.4, 4.2 | Held |
| `upgrade` | 931 | 1,819 | 7 | 1.7, 2.2 | Held |
| `large` | 8,399 | 6,409 | 0 | 2.1, 2.6 | Held |
| `restores` | 529 | 1,070 | 5 | 2.8, 3.7 | Held |
| `damage` | 654 | 1,209 | 12 | 4.2, 4.0 | Held |
| `replaced` | 817 | 1,638 | 0 | 1.1, 0.9 | Held |
| `full_disks` | 1,327 | 1,771 | 23 | 2.0, 2.0 | Held |
| `elections` | 1,304 | 1,565 | 16 | 3.8, 2.1 | Held |
| `vouch` | 863 | 1,406 | 15 | 2.0, 2.0 | Held |
| `kafka` | 1,823 | 1,396 | 38 | 2.8, 4.2 | Held |
| `access` | 3,524 | 1,918 | 0 | 3.7, 4.0 | Held |
| `self_check` | 883 | 766 | 2 | 1.2, 1.5 | Held, and all 30 doctored records were caught |
| Thirteen short probes | | | | | Held |

**(bl) With a follower's link capped at 500 kbit/s, a writer on a healthy node waited 14.0 s.** Its transaction had a `DELETE` by key, and was sent 0.9 s after the cap. The capped node's shards moved 4.4 s after the cap.
The healthy node's readers were released then, and its other writer committed 26 times before this one did. The likely cause is the one suspected in (aj): `KeyLookup` waited for the capped node's answer until that link fell silent,
where a scan gives up once the node's shards have moved. That is from the code, as no stack was taken. `3e0d3305` has the same wait. 869c4efa changes it. There `slow`, `cuts` and `large` held with the same seed, at a load of 26, and the longest wait to write in `slow` was 6.5 s.

**(bm) The judge counted a finished backfill of a running sum as done again, in 6 of 31 checks.** We take this for an error of the judge, but it stands as broken, and the judge was not changed.
After a kill, the view read 53,073 rows again, about the last second of its scan, and was still at it when the status showed the next backfill reading. The judge allows a second backfill that one range.
But `earlier_loss` takes the allowance from the generation just before, and that one had lasted 2 s and scanned nothing. So it allowed no row. Without that generation's two samples it allows 229,680.

The same migration resumed seven times, and in all read 878,256 of that view's 1,428,541 rows again. Three generations that had scanned for only 2 to 3 s each lost about all that they had read, up to 327,000 rows.
The status does not say whether a range had been recorded in them, and the judge does not look at what is lost before a view's first backfill has ended. That was not traced further.

**For comparison, both were run once on `3e0d3305`**, with the same seed and five cores each, at a load of only 36. Both held, so this does not show either breach there.
But with the same cap, two writers of a healthy node waited 9.2 and 9.3 s, until about 8 s after the shards had moved.

## 2027-01-08: the whole list at e77b0a81
Seed 52963, eight scenarios at a time on 32 cores, at a load of up to 137. **36 of 37 held.** No answer was wrong and no write was lost. The worst lag was 7.5 s, and the longest wait to write 8.1 s.

**(bn) `pauses` broke P6, in 1 of 24 checks.** We take it for an error of the judge, as in (bc), but it stands as broken. A running sum's backfill first showed as finished at 193.0 s, and the coordinator
froze at 193.1 s. The judge counted its 2 s through the failover. The last checkpoint had 457,834 of 471,833 rows read, and the work resumed from there. Of the 70,734 rows that it calls redone, 2,988 were
redone after this failover, and the others before the backfill had finished.

## 2027-01-08: the engine on traces, on seven cores
**No answer was wrong, no write was lost and no node exited. Times were missed, and three `apply`s did not end in time.** Only 11 of the 37 ran: seven cores could not hold more beside the referee.
To save processor time, scenarios ran with the JVM's quick compiler alone, but for the first seven minutes of the first four. So did the referee's nodes that were restarted after the fourth minute of its last three runs.

| At ccd44c92, seed 64768 | Load | Lag, wait to write | Verdict |
|---|---|---|---|
| `crashes`, `damage` | 186 | 24.3, 24.2 | **P3, P10, and P5, P34** (bo) **broken** |
| `steps`, `disks` | 186 | 23.9, 24.6 | **P3, P10 broken** |
| `mixture` | 149 | 18.8, 14.4 | **P3, P10, P25 broken** |
| `pauses`, `large_faults`, `full_disks`, `upgrade`, `self_check` | 149 | 6.1, 5.9 | Held |
| `replaced` | 147 | 2.2, 1.4 | Held, but **missed its case** (bp) |

`storm` was stopped after a minute, unjudged. Then 8efec4f4 was merged with the lookups, which gave af0a2911 but for 19 lines of the planner. There, with seed 110880 and one at a time,
`damage`, `disks`, `full_disks` and `steps` held, at a load of up to 163 and a lag of up to 6.6 s. That does not clear the breaches above. `damage` strikes the run files: the nodes logged their checksums failing.

| The referee with `--faults` | Seed | Nodes, rows, changes a second | Load | Verdict |
|---|---|---|---|---|
| `parcels`, at ccd44c92 | 200292 | 5, 200,000, 1,000 | 186 | **A write took 16.9 s to appear**; ingest stalled for 13.1 s and held 617. Our own timeout ended it before any contents were compared |
| `parcels`, with lookups | 472233 | 3, 100,000, 300 | 105 to 163 | Right, in 514 comparisons of tables |
| `nexmark`, likewise | 472237 | The same | 105 to 125 | Right, in 42 |
| `larkspur`, likewise | 472239 | The same | 105 to 163 | Right, in 1,074, but **a write took 13.9 s to appear**. That was not traced |

**(bo) Three `apply`s had not ended after 240 s.** 17 nodes shared the seven cores, and after a kill of all there was no coordinator for 70 to 90 s. The two of `crashes` ended later.
That of `damage` was never admitted: failovers kept ending the count of its join's keys.

**(bp) A committed `COPY` got `40003` at the second failover that it waited through**, so the last disk was not known to be replaced in mid-load. Nothing was lost.
Probably `WriteSender.awaitVisible` gives up on a try that both began and ended without a coordinator. That code has not changed.

### The judge was wrong about P6 in (bc), (bm) and (bn)
A step is finished once a checkpoint has it. In (bc) and (bn) none had, and the fault came within 0.8 s of the backfill's end. Their records are gone, so that rests on the entries above. The record of (bm) shows the last second of a scan lost.
- The 2 s now end when the status stops showing the backfill finished. Only its last range may then be read again, which had no bound before.
- A checkpoint has the backfill if it has all its rows read and most of those written, or any that the next has read. A few rows of live writes used to count.
- A lost range is taken from the last generation that read any row.

`self_check` has three harmless records of these shapes, which the old judge blames and the new one does not, and four just past a bound. The seven earlier ones for P6 are still caught. The record of (bm) now holds,
and both judges agree on 13 records of this run. Nobody else has reviewed the change.

The judge still does not look at ranges that are lost before a backfill's end. In `steps`, a scan of 280,000 rows had read 252,000 at a kill, and read 473,000 after it. Probably its two backfills resumed with a pass each.

## 2027-01-08: the whole list at d1c79c83
Seed 81619, seven at a time on 32 cores with default options, at a load of up to 110. **35 of 37 held, and two probes missed their case** (bq). In 55,029 transactions, 64,111 reads and 668 changes,
no answer was wrong and no write was lost. The worst lag and the longest wait to write were 6.4 s. Only `damage` and `full_disks` have errors in their nodes' logs. (bo) and (bp) did not recur.

| The referee with `--faults`: five nodes on 12 cores, 2,000 changes a second | Seed | Rows | Faults during an `apply` | Worst lag | Verdict |
|---|---|---|---|---|---|
| `larkspur` | 816191 | 200,000 | 3 of 14 | 3.9 s | Right, in 1,070 comparisons |
| `parcels` | 816192 | 800,000 | 8 of 12 | 4.1 s | Right, in 472 |

The earlier 13.9 s of `larkspur` did not recur, and remains untraced.

**(bq) The engine has outrun three checks.** Each was changed and run once, with its bounds as they were. Nobody else has reviewed those changes.

| Check | Why it missed | Change | Verdict |
|---|---|---|---|
| `busy_link` | A join on a key moves no rows | It joins on another column | Held: no false alarm, and the capped node was found in 3.7 s |
| `step_redone` | Its migrations ended before the kill | 4 million rows, not 400,000; 233 s | Held: no row redone in three kills |
| `steps` | So did two of its four, yet it "held" | 1.5 million rows, not 300,000; 345 s. A late kill is a miss | Seed 81620: all four hit, and **P6 broke** (br) |

**(br) 9,225 of a ranking's 1,489,638 rows were read again after a checkpoint had its backfill.** It stands as broken, under the old rule too, though we take it for an error of the judge.
That assumes that only a running sum has a second backfill, but the plan gives this view one too: a check of its formula, on the same pass. The ranking's 1.4 million rows were not written again,
and its reader went on at once. So it was probably the check that lost its last range, which is allowed. The status adds up a view's backfills, so the record cannot prove that.

**(bs) The old rule of P6 would have blamed `mixture`**, and no other record of the list. A grouping read 86,110 of its 86,189 rows again. Its scan had taken about a second, which is one range.
The coordinator froze within a second of its end, and the logs show that the next checkpoint was never staged. The two checkpoints before had counted the rows but evidently kept no range. We agree with the new rule.

Someone who did not write that rule has now reviewed it. It follows docs/guarantees.md, and is stricter in bounding what a failover may take back. It is looser in that a few saved rows no longer
count as a saved backfill. Its bound allows at least 2 s of scanning, so it says nothing of a shorter scan. The judge would need no such guesses if the status named each backfill, with its saved ranges.

## 2027-01-08: seven new scenarios, and a lost entry of the log
P80 to P94 are new. Each scenario first ran once, with seed 1901, on three cores of a loaded machine. `rolling`, `file_restores`, `subscribers`, `sink` and `indexes` held at 13854001, and `two_disks` at 7f23d2c5.
The judge blamed all five doctored copies of the records of `subscribers` and `sink`. Those are not in `self_check`. `restores` now kills at the backup's first file, and a late kill is a miss.

**(bt) `zones` broke P7, P12, P33, P35, P50 and P82: a committed swap was overwritten.** `apply` exited with 0, and nine later reads showed the old version. A node that had been killed as leader
came back, took a change of voters into its log, and went on with the old voters. It then won an election without a true majority. An acknowledged write could have gone the same way.
Our first guess was a repeated append. A test with a truncated log [reproduced it](bugs/forgotten-change-of-voters.md) in 5 s.
The cluster was also not healthy 120 s later, probably as one voter had committed what was overwritten. That was not traced.
With the fix, the same seed held at 225968e0. That alone proves little, as the killed leader need not have had an uncommitted entry.

**(br) was the judge's error.** We logged each backfill in a copy of d1c79c83, through six kills. The ranking and its check are two backfills, counted as one, and can be attached in different epochs.
The checksum view's backfill never started before the ranking's was done. In (br) it scanned while the 9,225 rows were read again, so those were the check's.
None of the six kills met that case again. That run shared its three cores with another scenario, and passed the 10 s of P3 and P10 at one kill, by up to 0.8 s.
The judge is unchanged, so it can blame this again. `steps` held at 7f23d2c5.

Someone who did not write the three changes of (bq) has read them. `busy_link` and `step_redone` keep their bounds and their guards against a miss. `steps` is stricter.

## 2027-01-08: the whole list at f9f2c349
Seed 72698, seven at a time on 29 cores, in 14 minutes, at a load of up to 145. Other work shared the machine for the first three minutes.
**40 of 44 held, three broke a bound, and one missed its case.** In 71,089 transactions, 88,284 reads and 721 changes, no answer was wrong and no write was lost.
The worst lag was 9.0 s, and the longest wait to write 7.3 s. In `rolling` those were 1.6 and 1.1 s. None of the three was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (bu) | `mixture`, **P3** | A view was set aside for 36 s before its rebuild began. The limit is 30 | All nodes were killed twice in that time, and no coordinator had over 9 s. The rebuild began just after a count of join keys failed, so its estimate probably began anew with each |
| (bv) | `heavy`, **P3** | The same, for 42 s | After a kill of all, there was no coordinator for 26 s, and the rebuild began 15 s later. Other work was running; neither delay was traced |
| (bw) | `elections`, **P6** | Two backfills had shown as finished for 5 s, and 98,292 rows were read again | Two of four nodes served for 7 s and recorded no checkpoint, probably as some shard had one replica there. When the links were mended, the coordinator abandoned that generation, calling its own node "down or cut off" |
| (bx) | `replaced` | The load ended before the third disk was replaced. No promise broke | Loads are quicker. With 2.6 million rows for 1.2, all three faults hit, and it held. Nobody else has reviewed that change |

## 2027-01-08: the whole list at 0367c8f7
Seed 206825, seven at a time on 32 cores, in 14 minutes, at a load of up to 143. **40 of 44 held, and four did not.**
In 70,884 transactions, 88,929 reads and 644 changes, no answer was wrong and no write was lost.
`zones`, `rolling` and `file_restores` also ran with seeds 964610 and 641074. **`rolling` broke P81 with the second**, and the other five held. No failure was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (by) | `pauses`, **P3, P10, P50** | A node exited while another was paused, so no write was acknowledged for 16.7 s | `BulkBuilder.status` copied a skip list's keys into a `TreeSet`, which takes their number first. A backfill that was removed meanwhile made that throw. It needs no fault |
| (bz) | `elections`, **P6** | A backfill had shown as finished for 2.6 s, and its 96,510 rows were read again | Its scan of under a second ended as the only other live node froze, and the next checkpoint could not be staged. The one before had counted the rows but kept no range, as in (bs) |
| (ca) | `sink`, **P6** | 113,147 rows were read again after a kill of all | We take it for the judge's error of (br). That is exactly the view's 190,589 less the 77,442 of its first scan, whose output was kept. The rest, probably its changelog's comparison, were read in the second before the kill |
| (cb) | `busy_link`, **P49** | One node was called slow in the shuffle, and all shards went back to a checkpoint. The worst lag was 7.8 s | Its round trip took 4.5 s while it reported 0 kB/s, so its link did not count as busy. Why is not known, as the probe keeps no logs |
| (cc) | `rolling`, seed 641074, **P81** | Two migrations read 239,512 and 86 rows again | Not traced. No generation was abandoned |

Someone who wrote neither has read two changed tests. `replaced` (bx) only has a longer load, with the same bounds and guards against a miss.
`AdmissionIT`'s held version (e0ab1f12) is stricter: it must be rolled back by 30,000 rows, not 135,000, and still only after 10,000.
P95 to P104 are new, and have no scenario.

## 2027-01-09: a third of the list at 172e0ad5
Seed 178579, three at a time on eight cores, beside CI and other tests, at a load of up to 188. **Only 16 of 44 scenarios ran: ten held, five did not, and one could not start.** We then stopped it for want of time.
In 54,459 transactions, 84,684 reads and 243 changes, no answer was wrong and no write was lost. At that load the verdicts on time say little. None was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (cd) | `pauses`, **P50** | A paused node exited with 129, which is SIGHUP | Probably our own: the shell that had started the check ended in that second |
| (ce) | `storm`, **P3** | A lag of 11.1 s after two kills | Not traced. It looks like K33 |
| (cf) | `heavy`, **P3** | Views were stale for 34 s with no rebuild, after a crash of all | Not traced. It looks like K30 |
| (cg) | `slow`, **P3, P49** | Whole scans lacked a write for up to 11.9 s, once with no fault | Not traced |
| (ch) | `subscribers`, **P26, P85, P86** | A view was still set aside after 75 s, and the scenario ended with two subscribers behind | Its rebuild made progress, and took 70 s. The subscribers were not traced |
| (ci) | `zones` | Six new nodes on three cores were not healthy within a minute | Their first leader went unanswered for 2.7 s. Not traced further |

## 2027-01-09: nine scenarios at fdb6fd53
Seed 477479, on busy cores. **Six held, and three did not.** No answer was wrong and no write was lost. `subscribers` broke P6 by 97,657 rows, `rolling` P81 by 2 rows, and `mixture` P3 with a lag of 10.4 s.
`PromisesIT` once failed with a lag of 10.3 s, at a load of about 100. The referee with `--faults` gave 0 wrong on `larkspur` and `parcels`, once each.

## 2027-01-09: resuming, with the strict judge of P6
One or two at a time on four cores, beside other tests, at a load of up to 184. Seeds 9173, 477479 and 899020 ran on 587856fb's change before it was rebased, and the rest at 587856fb.
**`elections`, `rolling` and `mixture` held P6, P41 and P81 with seeds 899020, 958630, 581019, 407892 and 877626.** So did `rolling` with 9173, which had just broken P81
at 8c36e1e0, and `subscribers` with 477479. `self_check` blamed all 39 records rightly. Three runs of `mixture` broke other promises, and none was run again.

| Seed | Broken | What happened | Cause |
|---|---|---|---|
| 958630 | **P3, P25** | A lag of 10.0 s after a kill, beside a `COPY` | Not traced |
| 407892 | **P3, P10, P25** | A lag of 20.6 s and a wait to write of 19.2 s, after a kill beside a `COPY` | Not traced |
| 877626 | **P3, P5, P10, P25, P34, P44** | Lags of up to 10.9 s. An `apply` passed the check's 240 s, queued behind a rebuild of 228 s | That rebuild showed no kept row in seven generations, and read 1,116,590 again. P6's judge does not look at it. Whether its ranges never ended, or the pause of scans slowed it, is not known |

At 58ac615a the referee with `--faults` gave 0 wrong and 0 short, once each: a longest lag of 3.8 s on `larkspur` (seed 173175), and 2.6 s on `parcels` (173177).

At 4b27cf16, on six cores each and at a load of 47, `mixture` held with seeds 877626 and 407892, with lags of up to 5.1 s. That does not explain their failures above.

## 2027-01-09: all of it at 19af1615
Seed 40417, seven at a time beside other tests, at a load of up to 264. **38 of 44 held, four broke bounds on time, and two could not start.**
In 73,838 transactions, 96,449 reads and 728 changes, no answer was wrong and no write was lost. No scenario was outdated, and none was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (cj) | `crashes`, **P3, P5, P34, P44** | Two `apply`s passed the check's 240 s. Both migrations ended later; P3 and P44 blame the second one's rebuild, as the check had given it up | Nobody coordinated for about 85 s after two kills of all (K30). One backfill then kept no row through four failovers, and read 134,813 again (K39) |
| (ck) | `rolling`, **P3, P10** | A lag of 11.1 s and a wait to write of 12.7 s, at a stop of the coordinator | Not traced |
| (cl) | `members`, **P3, P10** | A lag of 21.3 s and a wait of 13.4 s after a kill, and up to 13.0 s in two other phases | Not traced |
| (cm) | `kafka`, **P3** | Lags of up to 17.7 s, one of 10.2 s between two faults | Not traced |
| (cn) | `damage`, `given_up` | A new cluster was not healthy within a minute | Starved cores, at least for `damage`: its nodes took 11 s to log their first line |

## 2027-01-09: new kinds of request
The check had held at `b213ac10` where most of that release's bugs lay, since its writers never shared a row, prepared nothing, and left a key alone once a write's outcome was unknown.
We added what lay behind the most lost data and wrong answers. Each ran on three shared cores, with seed 11 or 12.

| Check | At `b213ac10` | At `19af1615` |
|---|---|---|
| `quitters` | **P2, P388:** all eight kinds of write landed on a later one (K2). **P60, P64:** a late change of role undid a revocation, and a woken coordinator served a revoked user (A4, A8) | Held |
| `statements` | **P389** in 522 of 2,830 uses (S1, V2). **P19, P390:** 119 of 649 tokens were lost (N-H5). **P391** | Held |
| `cuts`, which no longer excuses an end of one cut link | **P391:** lags of 19.8 and 19.0 s | Held, with 4.3 s |
| `given_up_copy` (K2), `late_sources` (A6) | **Both broken** | Held |
| `rolling`, which now also reads system tables and changes roles | Not run | **P80:** a change of roles got `40003` at a stop of the coordinator. That was a [new bug](bugs/commands-failed-at-a-planned-stop.md) |
| `access`, `bad_block`, `bad_blocks`, `stopped_clock` | Not run | Held |
| `heavy`, as a rollback that was asked for must now give that reason | Not run | That held. **P3:** views were set aside for 64 s. A user's migration with `--cpu-share 3%` built them meanwhile, at that pace, and the judge counts only the cluster's own rebuilds |

`self_check` blamed all 50 doctored records rightly. The check still has no rival `DELETE`s by key, tables without a key, or Debezium.

At c87291b4, with that bug fixed and seed 52713, `rolling`, `quitters`, `statements`, `team`, `self_check`, `late_sources` and `given_up_copy` held.

## 2027-01-09: all of it at 1779c55a
Seed 77031, seven at a time with nothing else running, at a load of up to 125. **49 of 51 held, one was judged broken, and one missed a part of its case.**
In 85,860 transactions, 89,193 reads and 962 changes, no answer was wrong and no write was lost. The worst lag was 7.7 s, and the worst wait to write 6.2 s. None was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (co) | `sink`, **P6** | After a pause of the coordinator, 97,009 rows were read again for a view whose backfill a checkpoint had | We think that the judge is wrong. It takes a ranking to have one backfill, but a changelog adds a second. The view read 272,264 rows, where the like changes around it read 176,000 to 199,000, so the excess is that of the second alone, which was 0.3 s old and not saved. We left the judge as it is, as the allowance for two backfills would be less strict |
| (cp) | `large_faults` | One fault came after its `COPY` had been applied. All that was judged held | Its aim |

## 2027-01-10: all of it at bc380320
Seed 31417, six at a time beside builds, at a load of up to 112. **50 of 51 held, and one was judged broken.**
In 93,317 transactions, 105,799 reads and 686 changes, no answer was wrong and no write was lost. The worst lag was 9.4 s, and the worst wait to write 8.8 s, both in `damage`. None was run again.

| | Scenario | What happened | Cause |
|---|---|---|---|
| (cq) | `elections`, **P6** | The coordinator was killed about 0.6 s into a rebuild of a ranking without a changelog. A checkpoint held the ranking's 92,154 rows, and none of the rows read. The next generation read all 96,618 again, and wrote about 200 | The judge's premise is wrong: it takes `ranked` to have one backfill. Its order, `(amount - 1) * shape % 101`, can overflow, so the plan also fills a check, from the same scan and under the same view's name. A checkpoint that holds the ranking attached and the check still running holds no rows read, and the check then scans alone and writes nothing, which is just what was seen. We confirmed the plan, and did not replay the run. The judge is unchanged: it needs the status to count a check's rows apart, as its allowance for two backfills is less strict |

At the same commit the referee with `--faults` gave 0 wrong and 0 short on `larkspur` and `parcels`, once each.

Three later changes of behaviour have only their tests: the rehearsal's copies, the bounded spot check of a view that only the rehearsal's search reached,
and the refusals of a revert to a table that is no longer followed and of a table that its origin lacks.

One run of `PromisesIT` at b7dc64b0 blamed a view that stopped below a rebuilt one, as its class was `metadata`. The plan had said that it stops, in its reason, as `f18330ba` does too.
The judge now accepts that reason, in the view's own entry only. Whoever read the failure also changed the judge.

## 2027-01-10: the new scenario `borrowers`, alone
Each run was beside other work, at a load of 60 to 87. In none was an answer wrong.

| Seed | What happened |
|--:|---|
| 5 | Stopped by hand after three faults had found no loan. The weak node seems to have led no shard, as leaders still moved by speed |
| 5 | Without that, three of six faults found no loan, and all that was judged held. Leaders then came to judge their backlog [by their real pace](pieces-on-any-replica.md), and the scenario's rows were made costlier |
| 6 | All six faults met a loan, and every promise held. The worst lag was 4.5 s, and the worst wait to write 4.1 s |

## 2027-01-10: all of it at 12bd7584
Seed 27183, seven at a time beside other tests, at a load of up to 149. **50 of 52 held.** No answer was wrong, and no write was lost. None was run again.
`busy_link` broke P49, as a capped node was called slow after 7.1 s and not within 6. One of the six faults of `borrowers` missed its moment. [An independent test](bugs/test-of-differences-and-events.md) traced both.
One change of behaviour came later: a sample keeps a row once, which moves estimates.

(cq) was probably the judge's mistake. That ranking has a second backfill, for the check of its overflow. We saw that in its plan, did not replay the run, and left the judge as it is.

That check has none of the new stores, so two more were made at the same commit.

- **The referee with `--faults`** gave 0 wrong on `storefront` and on `mobile-usage`. Four changes were "short", as their plans were dearer than their `change.json` allows: `storefront` 01 to 03, and `mobile-usage` 05, which is green.
  Three earlier runs gave no verdict: we had given one's port to another cluster, and cut two off at 200 s.
- **A rolling upgrade from `f18330ba`,** on three nodes with 60,000 rows of each of those graphs. Two changes ran on the old release, one with one new node, one with two, and four at level 6.
  After each of the last six, and a `DELETE`, `verify` found every view right. No traffic ran while nodes were changed.

## 2027-01-10: all of it at 5eaec788
Seed 16183, beside the whole test suite, which was a mistake: the load reached 186. **No answer was wrong, and no write was lost.** Of 54 scenarios, 45 held the first time that they ran.
Ten needed `nft`, which the machine lacked, and ran once it had been installed. Those that had not held ran once more, but for `team`, when the load had fallen to between 20 and 40.

| Scenario | First run, at a load of 129 to 186 | Second |
|---|---|---|
| `cuts`, `subscribers`, `indexes`, `sink`, `zones` | P3, and in three P10: lags of 12 to 18 s after a coordinator's fault | Held, with lags under 5 s |
| `slow` | P3, P10, P49 and P50: a lag of 18.7 s | **P3 and P49: 14.2 s,** with the coordinator's link capped at 1 Mbit/s. It was replaced only after 11 s, by an election. Not traced further |
| `borrowers` | **P2 and P50:** the last reads of a whole view took over 90 s. Its filter is costly on purpose, and earlier scans had taken 12, 63 and 120 s | All that was judged held, but one of six faults found no loan |
| `self_check` | The judge found one doctored record, but not under P17 | Held |
| `team` | P6 | Not run again |

`team` seems the judge's mistake, as (cq) did. The coordinator was killed before any backfill had finished. The count of redone rows rose by 9,232 in the 0.4 s after the first was shown finished, with no fault in between, as the second read on.

**The judge is weaker than it was in one point.** A view that is set aside counted as neglected unless a rebuild ran. One that [catches up](behind.md) now counts as attended, so a round that is stuck shows only by the 75 s of P26.
An earlier run of `mixture`, with seed 6901 and a load of 99, had a lag of 12.6 s.

## 2027-01-10: the judge, a rolling upgrade, and the probes of earlier bugs
All ran beside other work, at a load of 60 to 170 on 32 cores. No answer was wrong, and no write was lost.

**The judge no longer takes a view's word that it is catching up.** Within 30 s its point must move on, or a rebuild start. That is stricter than at 0.5 in one way: a rebuild may take any time, and a round may not.

**P6 was wrong about checks,** as (cq) had suggested. A ranking's check of overflow shares its fill, can outlast it, and is counted under its name. `team`'s record was gone, so we did not judge that again.
The coordinator now charges a fill's rereads to the view's own backfill first, and logs what is left for a check, and when that has finished. The judge excuses just those rows, unless the check had been finished for 2 s.
Giving a ranking the running sum's allowance would have been less strict, and a view that cannot overflow would have changed the workload. A separate review (model-run) accepted it as the replacement of a wrong test.
It noted that an unfinished check's rereads now pass, and that rows which were logged in the 2 s before a view finished can be excused twice, as a changelog's could. `self_check` has six more doctored records.

| Scenario | Seed | Result |
|---|--:|---|
| `rolling_upgrade`, new, from `f18330ba` | 1 | Held. But a planned stop lasted until the load had ended, so the old coordinator is now killed |
| The same | 2 | Held, with a worst lag of 4.1 s. The kill and the new feature level each met a load under way, a view set aside and a hold |
| `slow` | 16183 | Held after [its fixes](busy-links.md#when-the-thin-link-is-the-coordinators-own), and once before them. Its wait to write of 9.7 s was another bug, now fixed |
| `heavy` | 16183 | **P3:** a view stood still for 40 s. The restart of all took 17 s, and then a round ran for 21 s and was given up for a rebuild of 8 s. Two more of the four rounds were given up, after 15 and 27 s. Not fixed, and not run on quiet cores |
| `team` | 16183 | P6 held. **P10:** a wait of 12.8 s after a kill of all, at a load of 170. Not traced |
| The same, with the fix of row locks, on three cores of its own | 16183 | Held. The log showed that `ranked` has a check. No run has yet needed the new excuse, which only `self_check` has exercised |
| `borrowers` | 16183 | All six faults met a loan. **P3:** 11.7 s when the killed follower was also the coordinator, at a load of 124 |
| `borrowers` | 2 | Held, and all six met a loan |
| `self_check`, `sink`, `step_redone` | 16183 | Held |

Neither of `borrowers`' troubles came again, so their causes are reasoned. A node that a fault has harmed first gets half of its shards back, and with one shard the weak node is hardly the last to finish. The scenario now waits for even leaders, and a miss says who led what.
Its last reads compute the costly filter over 800,000 rows from all three nodes at once, and one node has a single thread. Their limit stays.

### The probes of earlier bugs
These are the three suites of black-box probes that came with the reports, which are not in this repository. **Each was run, and we found no regression.** None ran on the last commit.

| Suite | Commit | Probes | Pass | Fail | Could not run |
|---|---|--:|--:|--:|--:|
| The bugs of `40f579d` | 1506db85; the six on access at 2d376bc1 | 138 | 129 | 2 | 7 |
| The bugs of `b213ac10` | 1506db85; the ten that need MySQL's client at ac7672b1 | 106 | 105 | 0 | 1 |
| The findings at `f18330ba`, where all but ST2 failed | ac7672b1; J1's two at 2d376bc1 | 44 | 38 | 4 | 2 |

| Probe | | Why |
|---|---|---|
| K14 | Failed on crowded cores | It took 110 s where 81 are allowed. On three cores of its own it took 45 s, and `f18330ba` 44 |
| H7, `long_values_in_a_batch` | Failed on crowded cores | A lag of 15.8 s. On cores of its own it passed four times, with 1.6 to 7.4 s, and `f18330ba` three times, with 1.9 to 2.8. The probe looks only after the costly write's acknowledgement. That now sometimes comes at once, where it took 4 s, and both together are about 7 s either way |
| A12 | **Runs at `f18330ba`, and no longer here** | In two runs, no migration lasted long enough for its kill. Our own form of it, `step_redone`, held |
| D3's two, H10's `reader_draws_node_dead`, W12, W13 | Could not run | Nor could they at `b213ac10` |
| M16, A6 | Could not run | They stop at the same place at `f18330ba` |
| ST3, ST4 | **Fail** | Gaps of 3.0 s in acknowledgements when a node returns, and when the coordinator dies. They go by times, and their cores were shared |
| Q6, Q8 | **Fail** | The plan of a join to the latest rate counts 4.8M rows for 100,000 invoices, and `WITH RECURSIVE` is refused |
| R2 | Could not run | It upgrades from `b213ac10` one node at a time, which is now refused |
| X3 | Could not run | It reads a table that was never created, which fits the refusal of a server that compresses its log |

## 2027-01-10: all of it at 584d3ff9
Seed 14142, seven at a time, at first beside the unit tests, at a load of up to 161 on 32 cores. **51 of 55 held, two broke a promise, and two missed a fault's moment.** No answer was wrong, and no write was lost.
None was run again, and the judge was not changed. An independent test (model-run) traced these from the records and logs.

| Scenario | Finding | Cause |
|---|---|---|
| `pauses` | **P3:** three reads lacked a write for 10.1 to 10.2 s | At a load of up to 151, views moved only every 1.5 s or so, and were 3.6 s behind when the coordinator was paused. The failover took 6.5 s more. This is the known issue of a failover on crowded cores |
| `pauses` | **P6:** a finished backfill of `running_a` was done again | The judge's mistake, as shown below |
| `slow` | **P3 and P49:** two reads of every row lacked a write for 10.1 and 10.2 s | A follower that ran a tenth of the time was called slow only after 10 s. Until then views lagged by 5 s, and these reads took 4.2 s. Why it took so long is not traced: the crowded nodes' own slow tests raise the mark, and may have made it a mild case, which waits 5 s. It is now a known issue |
| `replaced` | The third disk was replaced 3.6 s after the load had ended | The second node took 23 s to catch up, and was called slow meanwhile. The other two faults met the load, and all that was judged held |
| `borrowers` | One of six faults found no loan | The logs show three loans in that migration, begun within 50 ms. The scenario counts only those that begin after the status has shown rows, which was the same moment. All that was judged held |

**P6.** The view's backfill and that of its check shared a pass. The coordinator was paused 0.4 s after the check had finished, and no checkpoint held the last 172,173 rows.
Each resumed with a pass of its own, which gives the history's 344,346 rows. The view's own finished first and stayed finished: its rows written never fell.
The count then rose by 88,820, which is exactly what the coordinator logged for the check from then on.
A running sum's check gets no excuse from the log. Its allowance from the status has two gaps: it starts only once the second backfill reads new rows, and until then it counts the lost range once.
It also took that range from the old generation's last status, which no longer showed the unsaved work. The same case will be blamed again until the judge is mended.

**No promise covers this:** in `borrowers`, a migration whose backfills ended after 11 s took 48 s. After a cut link, its views were compared on real keys for 37 s, and `joined_a_sum` went live undecided, as [the manual](../docs/changes.md#checks-on-real-keys) allows.
The scenario's five other changes needed no such comparison. Why this one had no result from its sample is not traced.

## 2027-01-10: all of it at 1e80183c
Seed 70110, seven at a time, with nothing else on the machine. The scenarios themselves took the load to 148 on 32 cores. `rolling_upgrade` began on 0.6.
**51 of 55 held, two broke P6, and two missed a fault's moment.** No answer was wrong and no write was lost. The worst lag was 7.7 s. None was run again, and the judge was not changed.

| Scenario | Finding | Cause |
|---|---|---|
| `crashes` | **P6,** in 4 of 46 checks: the backfill of `lagged_a` had shown as finished in a checkpoint, and was done again. History counts 872,374 rows as redone | Not traced. The log has its check reading rows again after each of three changes of coordinator, twice after it had been filled |
| `team` | **P6,** in 1 of 16: the same for `running_a`, with 180,022 rows | Not traced. The log has half of those rows as its check's, which fits the two passes of the last entry |
| `replaced` | A disk was replaced after the load had ended | All that was judged held |
| `borrowers` | One fault found no loan | All that was judged held |

Both count as the known issue of a failover that costs more than a step. The check does not yet have the views that 0.6 added, a cold node, or probes for the bugs of 0.6.

## 2027-01-10: all of it at fc4f46f7
Seed 70211, seven at a time. Nothing else ran but a build in the last two minutes, and a test run in the last one. The scenarios took the load to 172 on 32 cores, and the host took a fifth of their time when we looked.
**49 of 55 held, five broke a promise of time, and `replaced` missed two faults' moments.** No answer was wrong and no write was lost. The judge was not changed. `crashes` and `team` held P6.
The first four below held at `1e80183c`, with another seed, so each may be a regression of the work on slow nodes and catch-ups. None is traced.

| Scenario | Finding | What the logs show |
|---|---|---|
| `mixture` | **P3, P5, P10, P25, P34:** lags of 11 to 12.5 s and a wait of 10.9 s, under faults beside large `COPY`s. Views were catching up for 89 s, and a queued rebuild outlasted its command | One round lasted through three coordinators. Each estimated it afresh, and gave it twice that again. The rebuild was queued for nearly four minutes |
| `rolling_upgrade` | **P3:** views were catching up for 34 s | The round was given up after 33 s, below level 7 |
| `slow` | **P3, P49:** one read of every row lacked a write for 11.9 s, beside a follower that ran a tenth of the time | K41, which was 10.2 s |
| `zones` | **P10, P82:** one transaction waited for 10.0 s, as the coordinator's zone was cut off | |
| `borrowers` | **P2, P50:** the last read of every row did not end within 90 s, so those views' last rows were not judged | Its views are costly on purpose. We ran it once more, only to see whether that read hangs: it took 30 s. That run missed a fault's moment |
