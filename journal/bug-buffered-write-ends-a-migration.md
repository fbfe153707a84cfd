# P9: a heavy write during a backfill rolled the migration back

**Found by** the simulation, and by the reviewer of a change that had wrongly blamed the simulation's audit for it.

**How it showed.** A new view numbers 1.6 million rows. One `INSERT` at their front while it was filling ended the `apply` with exit 4: "a change to one of its partitions needs over 160 MB".
The same `INSERT` just before the `apply` did no harm.

**Cause.** Writes that come during a backfill wait in a buffer, and are applied in pieces once it is attached. An epoch that passed its limit on such a piece had no writes of its own, so the migration was blamed.

**Fix.** `BufferedWrites`. If a store's built rows are simply put under it, all that it applies afterwards comes from writes. The migration then begins again from a later snapshot, as for any heavy write.

**Test.** Seed 41 of `RandomFaultsTest.viewsThatAreSetAsideAreRightAtTheirPointAndReturnThroughAStorm`.

**Cost.** Should attaching a backfill itself be too much, the migration is built up to four times before it is rolled back.

## What is left
The coordinator cannot tell the two kinds of piece apart where built rows are applied as changes too, as in a patch; that is first planned again in bulk, if it can be. Nor does a new coordinator know
what was attached before it. And the fourth such write ends the migration. The shard would have to say which kind it was applying; that was not tried.

The fix's tester showed that it does not cover the cluster's own rebuild, which is never queued again. That is rolled back as before, and the view fails with `53100`, and with advice that is untrue,
until the next try builds it about 20 s later. No fix was tried.
