# A write that waited was committed after its user had been dropped (H2-2)

**Found by** an independent test of histories under faults (model-run). `b213ac10` has it too.

**How it showed.** Ana's `INSERT` waited on a node that was cut off. `DROP USER ana` was acknowledged, and an admin wrote that row. When the link came back, Ana's row replaced it, 5.7 s after the drop.

**Cause.** Rights were checked once, before the first try. Later tries, and the renewals of a [lease](../leases-on-requests.md), asked only whether the client was still there.

**Fix.** They ask for the rights too. A commit that several updates of one row share needs those of all; if one lacks them, each is run again by itself.

**Tests.** `GivenUpRequestsTest.norIsItRenewedOnceARightHasGone` and `RightsAtCommitTest.aCommitThatWaitsNeedsItsUserUntilItIsSent`. **Cost.** One more look at the cached users and grants for each try.
