# Debezium drops changes as it resumes

**How it was found.** [The new reader](../debezium-by-its-ends.md) was tried with a real connector, 3.7.1, under three writers whose transfers overlap. Each transfer had a rolled-back savepoint,
a row for a table without a key, a row for a table that Shunt does not follow, and two updates of a key. The connector had `max.batch.size=2`, and was stopped and resumed six times, without a crash.
One row never came, 41 of 4,398 reads of the total were wrong, and the source said `streaming`. The row was not in Kafka either.

## The causes
Both are in the connector, and in both the end counts only what was sent. So counts prove less than we took them to.

- **After a `BEGIN`.** The offset that is saved with it has the LSN of the commit before. On resuming, the connector looks for that LSN, and skips all up to it. A commit's LSN is where its record
  ends, so it is also the LSN of the next record in the log. If that is a change of this transaction, it and those before it are dropped. We saw four of eight go.
- **Within an update of a key.** The deletion and the creation are two records of one event. If the connector stops between them, the creation is never sent. This happened in 7 of 24 further restarts under that load.

## Options
| Option | Why not, or why |
|---|---|
| Demand a setting | We found none. Without transaction metadata no offset is saved with a `BEGIN`, but we need that metadata. |
| Stop at each restart within a transaction | Under a backlog nearly every restart is within one, and most go on rightly. |
| Compare the first change's LSN with the `BEGIN`'s | They also differ if the transaction first wrote something that is not sent. |
| **Stop where a loss is possible** | The transaction overlaps the commit before, nothing of it from before that commit has come, and a run started between its `BEGIN` and its first change (`Resumes`). Or it has more changes than its end counts, or a deletion lacks its creation. |

A transaction's records do not name their run. But a change does, and the id is a UUID of version 7, which tells when the run started.

With the mend, two real runs stopped at just the first transaction that had lost a change, both by the second cause. The first cause was seen once, before the mend, and its stop is tested with written records.
It is missed if all that is left of the transaction is in tables that the source does not follow. It can stop needlessly if the earlier run had sent only changes of such tables.

## A snapshot on a slot that exists
The connector then sets no isolation level, reads each table at another moment, and streams from before the first. With `snapshot.mode=always` and three restarts, 30 of 2,923 totals were wrong, and a table without a key kept 29 rows twice.
That mode is now refused for PostgreSQL. Deleting the offsets but not the slot left 4 rows twice. We found nothing in the records that tells such a snapshot from a sound one, so docs/sources.md warns of it.
It also warns of a table that is added to `table.include.list` later, whose older rows never came.

## What held
Each was run once.
- Those transfers on three nodes and three partitions, with heartbeats, while the connector was killed twice, the broker once and all nodes once, and then a reset.
- The coordinator killed twice, and a backup under that load restored into a new cluster, whose source went on.
- MySQL 9.6 with savepoints, five stops and a crash, and a cascading deletion.
- In one transaction: a key deleted and inserted again, a key updated and used again, two truncations over three partitions, and logical messages.
- A transaction of 200,000 rows; a column and a table added; a first and a second snapshot with four threads.
- The connector's password was in no file of the cluster or its backup, nor in `status`.

A column that is added on both sides stops the source until the origin's table next changes, as no record has it before. It then goes on by itself.
