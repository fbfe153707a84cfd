# T1, N2: a retention went live without its totals

**Found by** an independent test (model-run).

**How it showed.** One `apply` added a topic's table with a retention, its totals and a view. Of 20,000 events, 2,700 to 4,400 were nowhere. `apply --select events` likewise expired 1,000 rows into no table.

**Cause.** `Preparation` and `Selector` each take a part of a change, and neither knew that `ON EXPIRY ADD` is written in one table and changes another.

**Fix.** Both take the totals along. A table is not added ahead if its totals are a table that is there already, or if the time zone changes too. A selection that leaves out the totals or a new zone is refused.

**Test.** `ExpiringTopicIT.aTableThatGoesLiveAheadOfItsViewsBringsItsTotals` and `SelectorTest.aRetentionGoesOnlyWithItsTotalsAndItsZone`.

**Cost.** Where a live view is to read such a table that cannot go ahead, the change takes two applies.
