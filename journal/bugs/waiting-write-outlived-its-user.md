# A write that waited was committed after its user had been dropped (H2-2, H2-6)

**Found by** an independent test of histories under faults (model-run). `b213ac10` has it too.

**How it showed.** Ana's `INSERT` waited on a node that was cut off. `DROP USER ana` was acknowledged, and an admin wrote that row. When the link came back, Ana's row replaced it, 5.7 s after the drop.
Updates of a hot row whose clients had closed were committed in the same way, in the round of one who had stayed.

**Cause.** Rights were checked once, before the first try. Later tries, and the renewals of a [lease](../leases-on-requests.md), asked only whether the client was still there.

**Fix.** They ask for the rights too. A commit that several updates of one row share needs all their clients and rights; if one has gone, each is run again by itself.

**Tests.** `GivenUpRequestsTest.norIsItRenewedOnceARightHasGone`, `RightsAtCommitTest.aCommitThatWaitsNeedsItsUserUntilItIsSent` and `KeyedWritesTest.norIsOneWhoseClientLeftWhileTheirCommitWaited`. **Cost.** One more look at the cached users and grants for each try.
