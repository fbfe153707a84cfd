# P33, P45: a plan that was tried on another cluster counted as applied on its own

**Found by** a tester of the operator's tools.

**How it showed.** A plan was saved against production, from a folder with a base, and applied to staging first. `apply` of the folder to production then said "No changes", and left the old definition.

**Cause.** The plan names the file of the base, which took the edits whichever cluster had carried them out. With a base, the cluster does not compare the whole graph either.

**Fix.** A base's name comes from its cluster's id. `apply` refuses the plan if that is not this cluster's.

**Test.** `SecondThoughtsIT.aPlanThatWasSavedWithABaseRunsOnlyOnItsOwnCluster`.

**Cost.** Such a plan must be made once for each cluster.
