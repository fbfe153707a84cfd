# T10, N11: a frontier did not follow its table

**Found by** an independent test (model-run).

**How it showed.** A restored table was renamed before `confirm-expiry`, and then took an expired row again, which its totals counted twice. After another `retention_column`, rows that had a year to stay could not be updated.

**Cause.** Only the next round of expiry gave a frontier its new name and store, and it guessed by either. A paused cluster has no rounds. Nothing said which column a position was of.
By reading, a new table could also inherit a dropped one's frontier, and a topic's rows were dropped by the old period until the round after a longer one.

**Fix.** The swap [carries the frontiers](../expiry-rules.md), and a restore gives them their stores. Another column starts a new frontier. It is refused if the table has totals and rows have expired.

**Test.** `RetentionIT.aRestoreThatIsGivenUpOrRenamedKeepsItsPauseAndItsFrontier` and `aFrontierIsOfOneColumnAndAnOpenDeletionHoldsUpOnlyItsRow`, and `ExpirySeriesIT`.

**Cost.** That refusal is new. Expiry waits for up to a second for a swap that changes a table with a retention.
