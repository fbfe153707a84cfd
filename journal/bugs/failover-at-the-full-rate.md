# A plain failover at the full rate took over 10 s

**How it showed.** The referee, on `parcels` with 20M rows, 60,000 changes a second and faults, saw an acknowledged write take 10.5 s to appear.
In a later run with the epochs logged, new generations replayed up to 139,000 writes, where the shards took about 25,000 a second.
Moving leaders back to a node that was well, which is by choice, stopped all views for 8.3 s.

**Cause.** Nothing bounded the sum of what a failover owes: the writes in the checkpoint being saved, those computed since, and two epochs that wait.
The slower the save, the more it was. A checkpoint that had just been recorded was taken to leave nothing to replay, though it was cut a whole save earlier.
And one quick epoch doubled the size of the next, so on an uneven machine epochs took nearer two seconds than one.

**Fix.** `ReplayDebt` adds up the three, in seconds of computing. At 3 s writers wait, and a checkpoint is due. Before leaders move by choice the bound is 1 s, and they
move only once the debt is near that. Writers wait for at most 3 s of any one checkpoint, and not at all while none can be taken, so a slow save cannot stop ingest.
After an epoch that took too long, the next eight grow by a tenth at most.

**Tests.** `FailoverAtFullRateTest`. Without the fix a write took 10.8 s there, and a move had four epochs to replay.

**Cost.** A cluster that is offered more than it can take ingests less while saving a checkpoint takes longer than an epoch. No format changes.

**Leaders never moved back if a save took over 3 s at the full rate.** The hold ran out before the checkpoint was recorded, so the debt never came near 1 s.
After such a checkpoint a move may now owe as much as a failure. `leadersMoveBackThoughASaveTakesLongerThanWritersAreHeld` fails without that. In the simulation such a
move showed writes after up to 5.9 s. With saves of 6 s, or 4.5 s and 40 writers, leaders stay until the writers ease off, as a move would owe too much.

Two fixes for that were tried in the simulation, and neither was kept. Both applied only after a move had been refused.
- Holds of 3 s were repeated, with half a second between them. Leaders moved with saves of up to 9 s. But with 20 writers each then waited over 10 s once, where none had.
- For one checkpoint in six, every write was held until it had waited 3 s. Leaders moved in 22 of 32 mixes of saves and writers, but with 16 to 40 writers some waited over 10 s.

A node that leads nothing costs only its share, so that is the smaller harm. `soTheyDoIfItTakesTwiceAsLong` is expected to fail, and `meanwhileWritersAreServedInTime` guards the other side.

**A failover on an overloaded machine** is open too (`writesAppearInTimeThoughAFailoverMeetsAnOverloadedMachine`). The debt is counted in seconds of the processors that the nodes had.
If other work then takes most of them, what has been acknowledged takes that much longer to replay. A lower bound would only move the factor at which that passes 10 s.

**Writers were not served in turn (P10).** With 40 writers that offer more than the shards take, single writes waited 12 to 18 s, with these holds and without. `WriteIntake` turned a write away
after 2 s, and when it is sent again it went to the back of the queue. It now keeps its place, and waits 5 s the next time. `manyWritersTakeTurns` fails without that.

## On the new engine, with handovers
Leaders now move back by a [handover](../planned-handovers.md), also if a save takes 6 s. The referee ran `parcels` with `--faults`, 500,000 rows and seven changes, so one fault of each kind.
Three nodes and the referee shared three cores of a busy machine. Each rate ran once, and only the first compared contents, which were right.

| Changes a second | Held | Median lag | Worst lag | A replay after a fault | The first epoch on a node that has just started |
|--:|--:|--:|--:|--:|--:|
| 5,600 | 80% | 0.9 s | 7.5 s | 0.9-1.4 s, in the three whose logs were kept | 4.2-4.5 s |
| 2,800 | 86% | 0.5 s | 7.7 s | 0.3-1.6 s | 3.4-5.2 s |

**That misses 90% and 5 s, and spare capacity did not help.** The longest gaps are no longer replays. A restarted JVM gets its shards back before it has run the engine, and takes 4 s over an epoch that takes
a node which was only paused 0.3-0.7 s. The next thing to try is to run the live dataflow on made-up rows in a `Sandbox` before such a node leads.
As for the rate, each writer keeps to its node, so a third of them stand still through each fault, and the run ends 2 s after the recovery from a kill of all. How much of the loss that explains was not measured.

## A clogged link was noticed late (P49)
**How it showed.** In the scenario `slow`, a follower whose link was capped at 500 kbit was called slow only after 9 s, and reads lacked a write for 11.2 s.

**Cause.** A node counted as slow once no report had *arrived* for 3.5 s. On a clogged link reports keep arriving, each seconds old, and tell of a node that was still well.

**Fix.** A report's age counts from when it was asked for. `OneNodeSlowTest.aNodeWhoseReportsTrickleInLosesItsWorkWithinFiveSeconds` fails without that.
