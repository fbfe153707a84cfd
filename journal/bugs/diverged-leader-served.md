# A leader that knew that its ledger differed went on serving (K13)

**Found by** a review of [our own record](../ledger-digests.md) (model-run).

**How it showed.** With two voters, or one of three down, a difference of digests was only logged.

**Cause.** The only remedy was to give up the log, which takes a majority to justify.

**Fix.** A voter that is contradicted is in doubt until a majority shares one of its digests. In doubt it appends nothing, confirms no read and moves no voter.
It still replicates and marks the log, so that a voter that comes back can settle it. It is not deposed, as a coordinator must not begin twice in one term.

**What stays.** A difference is found only at the next mark, within 10 s, and again so after a restart. A voter that catches up from the leader's snapshot agrees with it by construction.

**Test.** `LedgerAuditTest.withoutAMajorityTheLeaderServesNothingAndNobodyGivesUpALedger`, which before asserted that writes go on. **Cost.** Availability, until the doubt ends.
