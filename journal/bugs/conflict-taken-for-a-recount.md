# P10, P55: at feature level 1, a transaction took 12 to 27 s to fail

**How it showed.** In the scenario `upgrade` of the [promise check](../promise-audit.md), before `upgrade --finish`, three transactions took 12 to 27 s and then got `40001`.
Each had a `DELETE` by key, and an `UPDATE` of a counter that others updated too.

**Cause.** It was not the want of a turn. The earlier release's ledger has one answer for a key that was read and for one that was [counted](overlapping-deletes.md),
so the gateway took every conflict of such a transaction for a doubt about its count. The rows were counted again, which waits for an epoch at that level, and the commit
was sent again, 16 times. None could succeed, as the counter had changed.

**Fix.** After such a conflict `WriteSender` commits an empty transaction that depends only on the keys that were read. If that is refused too, the client is told at once,
as at level 2. A counted row that others overwrite all the time had the same 16 tries, and now has three, and more only for 6 s.

**Tests.** `WriteSenderTest.atLevelOneAConflictOverARowThatWasReadIsNotTakenForOneOverACount`, and `CountedRowsTest`.
With seed 2869 such transactions took up to 34.5 s before. Now the scenario held, with a longest wait of 8.5 s, in a failover. Both were single runs on a busy machine.

**Cost.** At level 1, one more entry in the log for each refused commit that has both read and counted rows. A count that a later try would have confirmed now fails. No format changes.

**Still open.** At level 1 the tables of a large transaction lag until it has ended (`LoadAtFirstLevelTest`). Twins must be in the ledger, which nodes of the earlier
release apply too, so no fix is possible before all have been upgraded.
