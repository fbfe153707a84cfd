# Feature level 2 changed while clusters ran it

**How it showed.** A tester of the operator's tools upgraded a cluster of `1c158207` one node at a time, with no fault.
- During a large `COPY`, two small `apply`s both succeeded. The node that was still old found the second void, and its ledger went its own way, unnoticed.
  When it was elected, after the upgrade, a later migration and its table were gone, and all reads failed.
- One `INSERT` of a row that the `COPY` also wrote ended the old node, which could not read the log's entry.

**Cause.** No release has level 2, so fixes went on adding to it. But clusters are also run from `main`, and two builds of one level hold nothing back from each other.
The ledger had come to end a swap on an interim epoch, and entries and snapshots had three new components.

**Fix.** What came after `1c158207` is feature level 3. Until `upgrade --finish`:
- no swap or release is proposed while the ledger is ahead of the frontier (`Ledger.isAheadOfOlderNodes`). The ledger's own rule is the same at both levels,
  as `2bf98133` applies it at level 2, and its logs must replay alike;
- a large `COPY` does not give way to writes of its keys, and a migration that begins again does not keep its window;
- a join's keys are not counted for an estimate, as that message had changed too.

[A level is now closed](../../CONTRIBUTING.md#changing-a-format) once it is on `main`.

**What the fix missed.** Its tester took the upgrade back during the load. The old release restored a snapshot in which the swap had ended, proposed the next, and the ledgers parted again.
So no snapshot is taken while the ledger is ahead (`LogApplier.allowsSnapshot`).

**Test.** `SecondLevelTest`, whose cases all fail if those things are allowed at level 2, and `RatisLogTest.aSnapshotWaitsUntilTheApplierAllowsIt`.

**Cost.** A cluster at level 2 needs `upgrade --finish`. Until then it has the waits of `1c158207` again: a second migration, or a write of a `COPY`'s key, waits for the end of a large load.
After a migration during such a load the log is not trimmed until the load ends.

## What no fix can reach
A coordinator of `2bf98133` still does these things beside nodes of `1c158207`, and level 2 had also changed before `1c158207`. Upgrade from an earlier build of level 2 with all nodes stopped.
A ledger that has already gone its own way is not found. If `1c158207` and `2bf98133` ever ran together during a large load, give the nodes that were old then empty folders, one at a time.
