# A change of rights was late just after a link was cut (L3-1)

**Found by** an independent test of cut links (model-run). `b213ac10` has it too. The two late revocations were found by reading, while this was fixed.

**How it showed.** In the first 3 s after a node's link to the coordinator was cut, a write there got `42501`, 1.3 s after its user had been granted the role.
Revocations held for the statements that the test tried, but not for two others. A subscription went on sending the rows that reached it. And in an open transaction, `INSERT ... SELECT ... RETURNING` gave rows of its snapshot, though it could not commit.

**Cause.** A node that cannot reach the coordinator falls back on the users that it has, so that people can log in during an outage. Reads confirmed those first, and so did commits. Writing statements and subscriptions did not.

**Fix.** Every statement on data confirms the users before it is judged, and so does a subscription before it sends a row. The console and the commands for outages cannot demand that, so they try for a second before they refuse.

The first form confirmed before marks too, which stopped them for 2 to 3 s in a failover. An independent test of the fix (model-run) found that, and marks no longer wait.

**Cost.** While no coordinator answers, a writing statement in a transaction waits for one, where only its commit did. The wait can be cancelled, and counts towards `statement_timeout`.

**Tests.** Four cases of `RevokedLoginsTest`, from `soItIsIfTheyAllowMore` on.
