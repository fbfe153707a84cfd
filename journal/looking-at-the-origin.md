# Looking at the origin

**The problem.** A source through Debezium knew its origin only by the connector's records. Some wrong histories have just the records of a right one:
an XA transaction that is rolled back after `PREPARE` (K4), an advanced offset (K5), a setting that was wrong unseen (K6), an unlogged write (K7), a partition that comes and goes (K8),
a partial JSON update (I9), and values that Debezium changes (I4). Each left a wrong table under `streaming`. Some 60 other cases had been mended one by one, and each new test found more.

## Options
| Option | Why not, or why |
|---|---|
| Name them as premises | The table is still wrong |
| Have the heartbeat's query log checksums | It needs no login, but serves PostgreSQL only, and each change of it is a step for every user |
| Decode MySQL's binary log ourselves | That is a second connector. It misses unlogged writes, and what Debezium does to values |
| Stop when `Com_xa_rollback` or `n_tup_ins` moves otherwise than the records say | The first counts every database, and rollbacks before `PREPARE`. The second counts aborted rows, and lags. A restart clears both. So they stop falsely, and miss too |
| Compare checksums of key ranges at one commit | A table here is spread by hash and has another collation, so it has no such ranges. The origin would have to hold a snapshot for as long as the source lags |
| **With a read-only login, check settings, catalog and MySQL's list of events. Compare rows loosely, and then prove each difference by itself** | It holds no snapshot at the origin, is right under any lag, and finds causes that nobody knows yet |

## The comparison
A round first writes a digest of each row here into a scratch file. It then reads the origin's table in ranges of its key. A key whose row differs, or is on one side only, is a *suspect*.
Under writes most suspects are innocent, so nothing rests on this step. Suspects are checked in batches:

1. Begin to watch their keys. One that the stream changes from now on is dropped.
2. Read their rows at the origin, and then the end of its log.
3. Wait until the source has a transaction from beyond that end, or MySQL's list of events shows nothing more for it up to there. No clock is involved.
4. Read their rows here. A key that is still watched had no change between the two readings, so its rows must be equal, unless its last change was rejected.

Both servers log a commit before queries see it, for long if a synchronous standby is away. So steps 2 to 4 are repeated for the key that is to stop the source, under the same watch.
In PostgreSQL a transaction lands only after a heartbeat's query has seen it, so the second reading sees it too. In MySQL it is preceded by one of uncommitted rows. A shared lock [timed out beside slow writers](bugs/comparison-missed-rows.md).
A server whose log lacks a transaction that has landed, such as a replica or a deposed primary, proves nothing.

A table without a key takes only insertions. So it is compared as a multiset: here before ⊆ origin ⊆ here once the stream has caught up.

Values are compared only for pairs of types for which Debezium's encoding and the server's text are known to agree. Of any other pair, such as a `timestamp` that is followed into `TEXT`, only NULL is compared.
That is enough for the commonest loss, as Debezium sends NULL for what it cannot convert.

## A doubt is settled, and not guessed at
Several rules had to guess, and each was wrong in one direction. A rewritten row type meant a renaming, or only a new owner (N-S7). A column that older records lack was NULL, or left out by the connector (N-S1, N-S4).
These now only put the table *in doubt*. The reader then commits nothing, and compares the rows that it would commit, on its own thread, taking more transactions for step 3. So a trace that is too wide costs time and no stop,
and can be wide enough: it covers a schema's name and a replica identity that changed back. Every snapshot and every reading from the beginning is in doubt too.

An independent test (model-run) showed that a doubt passed where the comparison was blind, and that a grant stopped a table whose key it could not compare. Now a blind spot stops the source just if the table's row type was written and its owner is the same. A schema's trace never does, as a grant that is repeated leaves it too.

We did not use the table's own row in `pg_class` as the trace. Each `GRANT`, `TRUNCATE` and new column writes it, and would hold the source for one reading of the table.

## MySQL's list of events
`SHOW BINLOG EVENTS` names each event's type and table, without rows, and each of Debezium's records names its event's place. So before a transaction lands, the source goes through the list up to it.
That shows exactly an `XA ROLLBACK`, a partial update, a write that was logged as text, a transaction that was never sent, and DDL that the topic has yet to bring (K9).
It also proves that a quiet server has sent everything. Places are of one server. After a failover or a purge the watch begins again at the next change that it finds, and the comparison covers the gap.

## The heartbeat's query
It stays, as only it orders DDL with the stream, and tells how a table was defined at a snapshot that came before the source. But the [facts](facts-of-the-origins-catalog.md) that had been added to it since `b213ac10` now come
through the login, so the query is that release's again, and no PostgreSQL connector needs a change in the upgrade.

## Tables that fill (K59)
| Option for an added table | Why not, or why |
|---|---|
| Copy it as a table is copied again | The source's other tables would stand still |
| Refuse reads of it and of its views meanwhile | Views that were live would fail, and subscribers would still get the parts |
| Fill a hidden store, and swap | The best, as a failover would lose nothing. But a declaration changes only with its migration's swap, so the source would have to follow a table that it does not have yet |
| **Keep its ranges and its changes in a scratch file, and land them as one large transaction** | The others go on, and no format changes. A failover begins the table again |

A table that `b213ac10` has begun to fill in sight is finished in sight.

## The upgrade
`origin` is new at feature level 5, so it cannot be declared before all nodes are upgraded. From then on a source without one stops and names the step. That is no lapse of its connector, so it goes on from its position.

## Wrong guesses
- We first objected to `PARTIAL_JSON` only if a followed table had a JSON column. With it on, the comparison stopped a busy table that had none, and that looked like a false stop.
  It was not: MySQL then logs every update as a partial event, so Debezium loses the updates of all tables.
- We first refused every `FLOAT` of MySQL's. That stopped a table whose values, such as 0.1, had all come through a snapshot whole. They are compared instead.
- The first test of step 1 used a real connector under writes. With the watch disabled it failed only by its time limit. `ComparedRowsTest` plays the stream by hand instead. That too passed without the watch at first, as the second reading found the row equal: the origin must always be a change ahead.

## Cost
- A source is `retrying` while its origin is out of reach, though Kafka may have a backlog.
- A snapshot lands later by one reading of its tables. So do the transactions after a new owner or a grant on the schema.
- The origin serves two more connections, one of which reads for a tenth of the time. MySQL is reached with MariaDB's driver (LGPL), which serves both.

## Left
- Rare types and rounds that resume were blind spots at first. [They are closed](bugs/blind-spots-of-the-comparison.md#rare-types-and-rounds-that-resume).
- A row that is wrong, and is written whole again before its turn, is never reported.
- MariaDB has not been run.
