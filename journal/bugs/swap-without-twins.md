# An edit that joined a view to a new table made it unreadable during a large load (H4-1)

**Found by** an independent test of clients' histories (model-run). `b213ac10` has it too.

**How it showed.** During a `COPY` of 400,000 rows into `t`, a view of `t` was edited to join a table that the same edit created. Reads of the view then blocked until the load ended, for 16 to 40 s. So did all other migrations, as this one stayed `swapping`.

**Cause.** State below a large load can be read only through twins, which are chosen when the load begins. So a migration that adds such state must swap after the load. That was asked only of those with rows to scan. A join with a new table starts empty, and has none.

**Fix.** `Twins.addsStateBelow` compares the two dataflows: a store that is newly below the load's tables counts, and so does a new accumulator of one that was. Such a migration swaps after the load, and the next load waits for that.
From feature level 5 the ledger voids its swap if a load has overtaken it on the way to the log. On three real nodes, reads of the view then took at most 0.2 s, and an unrelated edit 3.5 s.

**Cost.** Such an edit ends only after the load, as other edits that add state below it do.

**Test.** `CostlyLoadTest.aViewStaysFreshThoughAnEditJoinsItToANewTableDuringALoad`.
