# When to acknowledge a write

*[One write window](write-window.md) has since replaced `LagWindow` and `ReplayDebt`.*

**Problem.** A write must show within 10 s of its acknowledgement. Shunt acknowledged each at its commit, and kept the lag down only by estimates of what rows cost. Those were
wrong for a costly table, in a failover, and when other work took the cores. The clock counted only once 200,000 rows were waiting.

All real runs below are single ones, of three nodes of 1 GB that share two cores of a busy machine. A small table is written ten times a second, and its view is polled.
"Unseen" is the longest from an acknowledgement to the read that shows it, and "unanswered" the longest wait for one.

## Options
| Option | |
|---|---|
| Acknowledge every write only once it shows | Needs no estimate. But each connection gets one commit for each epoch, where it had a hundred a second. And it does not bound a failover, in which no read is answered until the replay ends. Not built |
| Stop admitting once the lag is 3 s | Too late: one transaction of 18,000 rows is taken in 0.6 s, and is 18 s of work. Not built |
| Smaller epochs than 5,000 rows | Starves writers wherever barriers are slow, as [before](writers-first.md). Not built |
| Compute a costly transaction in slices, as a large load | It would need files, twins and locks for what is now one log entry. Not built |
| Acknowledge at once only what the clock has shown to be safe | Chosen |

## The window
`LagWindow` times each write from its commit to its publication. If a table had 20,000 rows unseen and they took 2 s, it may have 40,000, which is 4 s. It starts at 5,000 with each version and each coordinator.
A write is in doubt if it lies beyond that, behind one that does, or behind one that is 4 s old. So is an **untried** transaction, which alone has more rows than are proven or is its table's first large one [after a rest](bugs/heavy-write-holds-up-all-views.md), and every write while a replay would be long.

A write in doubt is committed, and its locks end, but its answer waits. A connection has one transaction under way, so that also slows the writers.
The wait ends after 4.5 s, as ingest must not stop. That makes room for a stall of 14.5 s. Seven seconds would make more, but the writers of a hot row share commits and can wait for two,
and a gateway gives up 12 s after its last answer, into which a failover must still fit.

| | Before: unseen; unanswered | Now |
|---|--:|--:|
| One transaction of 18,000 rows into a chain of 30 costly views | 18.3; 0.3 | 6.1; 4.5 |
| The same into 60 views side by side | over 30; 0.3 | 12.1; 4.6 |
| 16 writers of 200 rows each into the chain | over 29; 22.0 | 7.6; 4.4 |

## Wrong guesses
- **A first window of 1,000 rows** gave 4.3 s in the last case. But it made a steady 10,000 rows a second wait for the first epoch, which `SlowBarriersTest` forbids. So rows of over 2 ms each can still be late once.
- **Withholding was enough.** The chain still gave 10.7 s, for a write that was acknowledged just before the large one and shared its epoch. An epoch now ends before an untried transaction.
- **The old gates held.** They were asked once for each log entry, and ignored the entries on their way. In the simulation 640 rows got in where 200 should have. They are now asked as an entry fills.
- **Twice the proven rows may be committed.** A write that has queued for 4.5 s is acknowledged at its commit, and took 10.3 s in the simulation. It is one and a half times.

## Failovers
No answer can be taken back, so the writes just before a fault are safe only if the replay is short. It could be 3 s of work, and is now 1.2 s, which leaves room for cores that are four times slower.
Epochs that one replay takes together count for less, as they already did for checkpoints. So ten epochs of 0.25 s may be owed, where twelve were. A replay also ends at the writes that were there when it began.

| Simulated: a node freezes at the full rate, and all become four times slower; seven moments | Longest unseen, s |
|---|--:|
| Before | 15.4 to 25.8 |
| Only a limit of 1.4 s, at one moment, from the commit | 15.8 |
| 1.2 s and withholding, from the commit | 9.1 to 12.0 |
| And gates that count what is on its way, from the commit | 7.2 to 11.3 |
| And a replay that ends at the old writes | under 10 |

**Real nodes gained nothing that we could measure in that case.** With six busy loops started at the fault, a frozen follower gave 12.4 s before, and 11.7 and 11.0 s with the first versions of the fix. A frozen coordinator gave
14.4 s, and then 12.9 and 16.4 s. In the last run, 6.4 s passed before the new generation began. And the replay had 2.5 times the work that `Pace` thought, as that puts up to three fifths of an epoch down to barriers.
Workers could report the time for which they compute. That would cost about a third of the full rate here, and still leave 11 s, so it was not built.

A shorter replay was tried for `FailoverAtFullRateTest.andHoweverSlowTheReplayIs`, and not kept. It slows writers who meet no fault, and any limit loses to cores that are slower still.
Only an answer that waits for a checkpoint would hold however slow they are.

| Simulated: the longest replay, s | Commits in 12 s before the fault | Unseen if all become 10 times slower, s | 20 times |
|---|--:|--:|--:|
| 1.2, as it is | 101 | 22.0 | |
| 0.6 | 74 | 13.1 | |
| 0.3 | 41 | 8.0 | 29.8 |
| 0.15 | 8 | 5.4 | 16.7 |

## Cost
At the full rate, in two alternating pairs of runs, writers got 16,600 and 12,400 rows a second before, and 15,500 and 17,700 now. So any loss there is within the noise.
With no busy loops, a frozen coordinator then left writes unseen for 3.9 and 4.7 s before, and 3.6 and 5.4 s now. In the simulation, with saves of 2.5 s, the limit on the replay lets in 120 rows at a time where it let in 300.

Writers are slowed sooner where checkpoints are slow, and checkpoints come up to twice as often under load. Neither has been measured on forty machines. The first large transaction of a table after a swap is answered an epoch later.
