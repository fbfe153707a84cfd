# K5: two DELETEs that overlapped both counted one row

**How it showed.** Six workers on three nodes claimed the same jobs with `DELETE ... WHERE id =`. Of 335 jobs, 320 were counted more than once.
And after `DELETE 0` in an open transaction, its `COMMIT` removed the row that another had inserted meanwhile. PostgreSQL does neither.

**Cause.** The count was right when it was taken, but the commit did not depend on it.

**Fix.** The lookup gives its commit point, and the commit depends on the keys as of then (`CountedRows`). On a conflict the keys that had rows are looked up
again. If those are all still there, the commit is sent again, without the deletions that had found nothing. So an overwrite refuses nothing, and neither does
a conflict that the ledger only suspects from a load's bounds.

Two faults of that fix showed on three nodes:
- A transaction that deleted an absent key twice still removed the row that another had inserted, as only the first deletion was left out. A key that the
  transaction has already deleted now gets no second deletion.
- A `DELETE` of 20,000 keys, on its own beside inserts of those keys, ended in `40001` two times of three: each of its eight counts was untrue by the commit.
  After the first such refusal a statement of over 1 MiB now runs as a reading write, which goes ahead of the other writers. It then waits as `FLUSH` does.

A lookup in a table that has been dropped fails at once. It used to wait 12 s, and then blame a node.

**Tests.** `OverlappingDeletesTest`, `DroppedTableIT`.

**Cost.** Without locks, a count that the client has already seen can be kept true only by refusing the commit. So a blind transaction now fails with `40001` if
another has deleted a row that it counted. One of over 1 MiB also does if a row has come where it counted none, and looks its keys up twice.
Each conflict costs two more rounds through the coordinator: beside five connections that overwrote one key, a `DELETE` of it took about 0.3 s on a busy machine.
The reply to `pending`, of feature level 2, has one more field.

**Still open.** The ledger knows that a key was written, but not whether it was deleted. Making these exact in this way would refuse writes that do no harm:
- A load can be sent only once, so it is checked just before its commit and not in it. A large `DELETE` that has reserved its place is not seen until it commits.
- After eight conflicts that each left the row there, the commit goes without a condition, just after a last lookup.
- Only a transaction's first 4 MiB of counts are kept, some 60,000 keys.
