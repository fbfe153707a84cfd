# W5, W10: a PostgreSQL source differed from its origin, and said `streaming`

**How it showed.** After a new key or replica identity, a swapped table, a renamed column or enum label, or an unlogged or short-lived
partition, the table here stayed wrong. Frequent truncations of one table hid a rewrite of another. What followed a change that was
noticed was committed for a second first. A table that was rewritten during another's copy was copied as empty. A server that had
gone back in time was missed if its slot was made anew after our last transaction.

**Cause.** `Coverage` lacked these things, and was compared after the commit. A streamed truncation dropped the reading of all tables.
The copy locked nothing, and a snapshot sees no rows in a file that is newer than itself.

**Fix.**
- `Coverage` has the key's constraint, the transaction that attached each partition, and a digest of each column's enums and composites.
  A new partition must still be in its first file, and one that the stream has named must still exist. Each `Relation` message must have our key.
- `GapWatch` reads the catalog before a commit. If a file or a shared column is new, nothing is committed until the stream has reached the place of that
  reading, where its own truncations must explain the file. Otherwise all that is pending is dropped, and the table is copied again.
- `Copier` locks all tables after it has its snapshot, and starts over unless the catalog is still as the snapshot has it. Locking
  first would deadlock, unseen by the server: making a slot waits for a transaction that waits for the lock.
- The position lists the places that it has confirmed since its last transaction. A slot between them stops the source. One before them all has the tables copied again.
- A transaction that has made a partition's file can truncate it in place, which leaves no trace. So if it also writes there, the table is copied again.
- A copy is committed at its own place, whatever the catalog shows after it. Otherwise frequent changes would keep every copy from landing.

**Tests.** `OriginChangesTest`, `PostgresSourceTest`.

**Cost.** A source that has caught up makes three queries for each table before each commit, and then rests three times as long as they
took. One that is behind looks once for its whole backlog, and holds that in one transaction if a `TRUNCATE` lies in it. A copy keeps
`TRUNCATE` and `ALTER TABLE` waiting on all its tables. To create a partition, or truncate a partitioned table, and fill it in one transaction costs a copy.
So does `ALTER TYPE ... ADD VALUE`, as the catalog does not tell whether the label was
renamed since. The position has two more fields, written at any feature level: it is JSON, of which an older release skips what it does not know.
A table whose position lacks them is copied again, so each is once after the upgrade, which also mends those that these bugs left wrong.

## What the fix first missed

| How it showed | Fix |
|---|---|
| A rewrite in the transaction of a `TRUNCATE` was hidden by a later change to the same column | A truncation explains a file only if no column was altered then or later |
| `INT` to `OID` keeps the file, and prints other values | Each column's type is compared |
| Rows that were written while two columns had each other's names kept the wrong values | The names in the stream must have the order of the catalog's numbers |
| A new column outside the publication's column list stayed NULL, and the source streamed | It stops, as it would at its next start |
| A subtransaction far after its parent made a partition, and truncated it in place | A new partition is judged when the stream has reached it, by all later numbers |
| A table that needed copy after copy never landed if another was truncated as often, as it waited for that one's reading | When a copy is spoilt before it lands, all tables are copied |

`OriginChangesTest` has each. **Cost.** A copy after any change of type but between `VARCHAR` and `TEXT`, and after a `TRUNCATE` that a change to a
column follows before the source has looked. A source that is behind holds its backlog in one transaction if a new partition lies in it.

[More was found later](source-misreads-the-catalog.md).

**The new fields at feature level 1.** A cluster with nodes of `40f579d` and of this release passed a source back and forth. The older nodes skip the
fields and drop them, so each move to a newer coordinator costs a copy. To hold them back would leave these bugs in force until the level is raised.
