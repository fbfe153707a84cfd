# A write was acknowledged behind more loads than one shard can compute in time

**Found by** `LoadsSideBySideTest`, when counting copies changed the order of its messages.

**How it showed.** In the simulation a write showed 11.6 s after it was acknowledged, in 5 of 10 seeds, before that change too.

**Cause.** Answers were withheld only beyond one and a half times the rows that one shard can work off. The half is meant for the parts of a large load, but whole loads could use it too.

**Fix.** Whole loads count in full.

**Test.** `LoadsSideBySideTest.whatIsAcknowledgedShowsInTimeThoughCostlierRowsAllFallOnOneShard`, unchanged.

**Cost.** At the end of a bulk load, a few more writes are answered only once they show.
