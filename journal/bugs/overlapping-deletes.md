# K5: two DELETEs that overlapped both counted one row

**How it showed.** Six workers on three nodes claimed the same jobs with `DELETE ... WHERE id =`. Of 335 jobs, 320 were counted more than once.
And after `DELETE 0` in an open transaction, its `COMMIT` removed the row that another had inserted meanwhile. PostgreSQL does neither.

**Cause.** The count was right when it was taken, but the commit did not depend on it.

**A first fix** made the commit depend on the keys, and looked them up again after a conflict. It broke P23, as the second of two transactions that had counted
one row failed with `40001`, and a large one also failed if a row came where it had counted none. And it left four holes: a load could be sent only once, so it was
checked before its commit and not in it; a row that was overwritten all the time went unchecked after eight tries; so did all counts beyond 4 MiB; and a purge
that had reserved its place counted rows that others deleted while it read.

**Fix.** One part keeps the counts right, and another keeps transactions from failing.
- *The ledger knows deletions apart from other writes* (`Deletions`). A commit depends on nobody's having deleted the rows that it counted. If one may have, the outcome
  is `Recount`: the load stays open, the rows are looked up again, and the commit is sent again unless one is gone. No commit goes without its condition.
  Counts beyond 4 MiB go to disk, and depend on their whole table, which is locked for the second try.
- *A key without a row is not written*, as in PostgreSQL, so nothing depends on it. The connection's next read waits for the point of the lookup.
- *The coordinator keeps locks* (`LockTable`), in memory only. A `DELETE` by key takes them before it counts, and any other deletion while it commits. So the
  second waits for the first, and then counts none. One whose lookup took so long that it may have lost its locks takes them again, and counts again.
- *A purge that has reserved its place* [locks all within its bounds](writes-behind-a-load.md) while it reads, so a `DELETE` there counts after it.

**Three bugs of the locks.**
- *A deadlock lasted 5 to 7 s.* Eight writers with five `DELETE`s of skewed keys in each transaction committed 15 in six seconds. The request that closes a cycle
  now takes the lock at once, and they commit 305. The first to commit still wins.
- *Transactions with one `DELETE` deadlocked too,* and so failed: a row that one had written itself was locked only at its commit. It is now locked with the others.
- *The locks of a node that had died stayed for 15 minutes,* and each of their keys held a `DELETE` up for 5 s. They now go once the node is missed or has restarted.

A lookup in a table that has been dropped fails at once. It used to wait 12 s, and then blame a node.

**Tests.** `OverlappingDeletesTest`, `LargeTransactionIT`, `LoadsTest`, `LockTableTest`, `WriteSenderTest`, `DroppedTableIT`.

**Where P23 cannot hold.** Let A be told `DELETE 1` in a transaction, and then stay silent. B deletes the same row, and must be answered within ten seconds.
If B is told 0 and A rolls back, the row is there and always was. If B is told 1 and both commit, it was counted twice. So B must wait without limit, as in
PostgreSQL, or one of them must be able to fail. A deadlock is the same case, and PostgreSQL fails one there too. Here B waits for 5 s, or 7 s if the holder has
locked something meanwhile, and then takes the lock. The first to commit wins.
B has since been made to [wait as in PostgreSQL](silent-delete-lost-its-lock.md).

The coordinator holds no more than a million keys, and only in memory. A new one grants nothing for half a second, in which the nodes tell it what they
hold, up to 65,000 keys of each transaction. A node that is out of touch for longer can lose its locks, as it can its transactions.

**Cost.**
- A `DELETE` by key takes one more round to the coordinator, without the log. Any deletion can wait up to 7 s for another's open transaction, and half a second after an election.
- Each deletion adds 8 bytes to the log, and the ledger keeps the last million.
- `lock`, `unlock`, `Recount` and the deletions in a commit and in the ledger are new at feature level 2. At level 1 counts are exact too, but nothing is
  locked, and any write of a counted key asks for a recount, so a key that is written all the time can fail a blind transaction.
