# A held version is the transition, read through a second set of names

**Problem.** An analyst wants to see a change's rows before anybody else does. All that follows was reasoned, not raced.

**What is held.** One way is to swap the dataflow, retain the old state as for a revert, and go on showing the old catalog.
But retention is not offered when a table loses a column, and cancelling would be a second migration. Instead the
migration just stays in its transition. Cancelling is then the usual roll-back, and promoting is the usual `Swap` record,
with its fence, appended when asked. No new step was needed.

**Reading it.** We expected the next catalog to be valid over the transition. It is not quite: the swap drops and reorders
accumulators, so their positions differ. `SideBySide` moves the flows. A schema won over a session setting, because one
statement can then read both versions, at one point. A change of metadata alone used to skip its transition; a held one
enters it, or its new tables would have no store.

**Two traps.** After a failover the coordinator judged the new checks again, so a bad row written during the hold would have
ended it, but only if a node failed. Now they are judged once, and again by `promote`. And estimates learn the cluster's
speed from the elapsed time of past migrations, so that clock stops when the hold begins.

**With a rebuild** there would be no fresh old version to compare with, and views would be stale for as long as a person
takes. So a hold is never planned as one.

**Evidence.** 300 simulated storms with holds passed; 125 checked reads of a held version against the model, and 166 promoted
one. The edit fuzzer compares every new version with PostgreSQL before its swap: 776 migrations in one run.
