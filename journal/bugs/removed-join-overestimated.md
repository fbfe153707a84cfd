# Removing a join was estimated at 25 times its rows

**How it showed.** `ChangedJoinsTest`: 10,187 rows for 402.

**Cause.** The patch is an anti join, and the share of rows that match was the ratio of the two sides' counts of keys. An index's 2,000 keys were
counted as 3,090, so a third of its rows seemed to have no partner, where one in a hundred had none.

**Fix.** If one side has a row for each key, and the samples share at least 100 keys, `JoinSample` takes the share from those: each stands for as many matches as
that row has weight.

**Test.** `ChangedJoinsTest.theEstimateForRemovingAJoinIsWithinAFactorOfTwo`.

**Cost.** None. Samples of large tables share few keys, so there the counts still decide, and a small rest cannot be told to a factor of 2.
