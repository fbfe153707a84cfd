# After a vouch, a node that had stayed up served the lost graph and users (O2-1, O2-2, O2-5, O2-7, D2-3)

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A vouch gave up a migration and three new users, while a node that knew of them was frozen. When it woke, it read the new stores by the lost definitions, and let in a user who had been dropped after the vouch.
Its subscribers kept a row that had been given up. After a lost `add-node`, the next node never joined.

**Cause.** Terms and generations go on from the time of day after a vouch, but the versions of the graph, of the users and of the list of nodes are used again, as are loads' numbers. Caches went by those.

**Fix.**
- A gateway forgets its layout when terms or generations jump.
- Of two answers about the users, one that was asked for after the other had come is the newer, whatever its version.
- The version of the list of nodes goes on from the term, at level 5. Below that it is raised past each lost list that the coordinator meets. That alone was our first fix,
  and a second test showed it to be too late: a returning node told the coordinator's node that it had been drained.
- The rows that subscribers share no longer lead from one changelog's id to the next.
- Loads' numbers go on from the term.

Skipping all versions, as for generations, would have changed the steps of the log, which `b213ac10` must apply alike.

**Tests.** `CachesAfterAVouchTest`, two cases of `VouchTest`, and one of `ReadSharesTest`. No format changes.
