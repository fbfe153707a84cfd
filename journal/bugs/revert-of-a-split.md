# R6, R7: the revert of a split was refused, or gave an empty table

**Found by** an independent test (model-run) of the operator's tools.

**How it showed.** `users` was split into two new tables, and dropped. `revert --allow-data-loss` dropped both, and left `users` empty. And a split that also renamed a column could not be reverted.

**Cause.** The revert writes `merged with` for each part, which counted only for a live table, and was refused beside any new name.

**Fix.** A merged table that is not live starts from a dropped part that has its key, and is refused if there is none. This is in the planner, so it also serves the reverts that 0.6 stored.
A merge may rename columns. Its own revert finds them by their comments, as a copy has new slots.

**What is left.** A split that renames the table itself, or its retention column, still takes two applies to undo. Totals, frontiers and grants know a copied table only by its name. That revert is refused, and loses nothing.

**Tests.** `TableChangesTest.theRevertOfASplitBringsEveryValueBack`, `aNewTableIsNotLeftEmptyBesideOneThatItIsMergedWith`, and, expected to fail, `soDoesThatOfOneWhichRenamedTheTable`. **Cost.** None.
