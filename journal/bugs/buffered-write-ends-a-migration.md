# P9: a heavy write during a backfill rolled the migration back

**Found by** the simulation, and by an independent review (model-run) of a change that had wrongly blamed the simulation's audit for it.

**How it showed.** A new view numbers 1.6 million rows. One `INSERT` at their front while it was filling ended the `apply` with exit 4: "a change to one of its partitions needs over 160 MB".
The same `INSERT` just before the `apply` did no harm.

**Cause.** Writes that come during a backfill wait in a buffer, and are applied in pieces once it is attached. An epoch that passed its limit on such a piece had no writes of its own, so the migration was blamed.

**The first fix** let the coordinator guess: once it had seen a store's built rows put under it, all that the store applied came from writes. That left out windows and patches, whose built rows
are applied as changes, what was attached before a failover, and the fourth such write. A tester of that fix also showed that the cluster's own rebuild was still given up: its view failed with `53100`,
and with advice that was untrue, until the next try built it about 20 s later.

**Fix.** The node says which it was.
- `BuiltRows`: while any shard of a node applies a backfill's built rows, that backfill's buffer waits on all of them. So in one epoch a store takes the one or the other.
- An overrun that no smaller piece could avoid, in stores that took no built rows, is reported as due to writes. The migration then begins again from a later snapshot, however often, as for any heavy write.
  The cluster's own rebuild is rolled back and begun anew, and its views go on saying that they are catching up.
- From the second restart on, [writers wait](heavy-writes-outpace-a-migration.md) for a short build. The size of a buffered write is not known, so nobody waits for a long one.

**Tests.** `BufferedWritesTest`, and seed 41 of `RandomFaultsTest.viewsThatAreSetAsideAreRightAtTheirPointAndReturnThroughAStorm`. In the tester's case, a view of 1.6 million rows with an `INSERT` at its front
every 0.3 s, no read fails, and the view is back 5 to 7 s after the last. So it is with a window function.

**Cost.** A patch or a window takes an epoch more, and a shard's buffer waits for the slowest shard of its node. A long build that meets such a write in every try now begins again for as long, where the fourth ended it.
No format changes: the report is a text, which a coordinator of an earlier release takes for work that cannot be divided. A node of an earlier release does not say it, so its overrun is put down to the build.

## What is left
A patched store also has inputs that no buffer holds back, and the stores below it get changes from all nodes. An overrun there may be of either kind. The patch is then planned again in bulk, which mends both.
If it cannot be, as beside a rebuild or when that plan overlaps another migration, it begins again, which mends only a write. So that is tried three times for each coordinator (`DoubtfulOverruns`), and a built row that is too much
costs four builds. The fourth write still ends it: `BufferedWritesTest.andAnyNumberOfThose`. To be sure, all nodes would have to agree that the built rows are through before any takes from its buffer.
That needs a field in the orders and reports of every epoch, which earlier releases at this feature level cannot read, and was not tried.
