# Updates of a hot row failed each other beside a `COPY` into another table (A3)

**Found by** an independent test of histories (model-run).

**How it showed.** 24 clients each incremented one row while three others loaded another table. A third or more of the updates failed with `40001`, and about three a second succeeded.

**Cause.** The coordinator tells a node the changes of a row that no epoch has computed yet. It has no rows of loads, so it gave no answer while any load was unpublished.
The node then dissolved the row's queue. Each statement read a flushed snapshot by itself, and one in each epoch won.

**Fix.**
- `PendingWrites` gives no answer only if a load may have that very key. A large one's locks tell that, and for the others the ledger's recent keys do.
- Even then the queue stays. Its leader waits for the epoch and asks again, up to three times.

**What it does not do.** Statements still run by themselves if loads keep writing the hot row itself. They conflict with those loads either way.

**Cost.** While a load is unpublished, each round of a row in one of its tables passes over the hashes written since the last epoch. No format changes.

**Tests.** `BesideALoadTest.theLatestChangesOfAHotRowAreKnown` and the one after it, `LoadsTest.onlyTheKeysThatALoadMayHaveAreUnknownUntilItIsComputed`, `KeyedWritesTest.theyStillDoBehindALoadThatMayHaveTheRow`.
