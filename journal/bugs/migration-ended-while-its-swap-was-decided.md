# A coordinator ended when a migration ended while its swap was being decided

**Found by** reading, for the lead of a node that had ended twice: once after a pause, and once after a `cancel` while a large view was compared.
Neither log was kept, so we cannot prove that this was the cause. It fits both.

**Cause.** The log's thread applies steps while the coordinator's loop runs. `Migrations.review` found a migration ready in one reading of the journal, and
`swap` demanded it of a second. A cancel that is applied just as the comparison passes falls between the two. So can a successor's swap, if the coordinator is paused there.
Any exception on that loop halts the node. `promote` had two more such readings. The simulation applies steps only between tasks, and so could not see it.

**Fix.** Each decision reads the journal once. A swap of a migration that has ended is void, as before.

**Test.** `RareRacesTest.aCoordinatorOutlivesAMigrationThatEndsWhileItsSwapIsBeingDecided` stages the two readings. Real processes did not meet the race.

## What else was looked at
| Suspect | Finding |
|---|---|
| Other second readings | No other `orElseThrow()`, `getFirst()` or `getLast()` of the coordinator is called on a fresh reading of the ledger. A copy of the simulation that applied steps in the midst of tasks threw nothing in over 200 seeds. It missed this bug too, so that says little |
| A cancelled scan reads an unmapped file | No. `MappedFile` is unmapped under a write lock, and a late reader gets an exception. A file that is no longer pinned is not reported as damaged |
| The interrupt of a cancelled comparison | Its threads only wait for replies, and futures catch what they throw. 107 cancels at `f18330ba`, 83 of them sent during a comparison, ended no node |
| Ratis's `ExitUtils` | No other class of Ratis 3.3.0 names it |
| Ratis's pause monitor | It may close the server only after a pause of 100 years. 57 pauses of 0.9 to 4.5 s at `f18330ba`, most of the coordinator and beside writers, ended no node |
| An end without a reason in the log | Each `halt` logs first. Under the launcher's options the JVM prints a full heap and a fatal signal. Only a signal from outside, such as the kernel's `SIGKILL` for lack of memory, and a disk too full for the log leave nothing |

**Left.** `Migrations.review` would still throw for a watched migration that has left the history. That takes 200 later migrations during one pause of the coordinator.

Tests now [keep their nodes' logs](../../CONTRIBUTING.md) when they fail.
