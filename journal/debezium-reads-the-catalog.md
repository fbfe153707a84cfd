# Debezium's heartbeat reads the catalog

**The problem.** A source with a `connector` said `streaming` with wrong rows after `DROP TABLE`, a rewrite, DDL on partitions or an edit of the publication, as none of those sends a row.
The manual warned of it, which is no fix.

## Options
| Option | Why not, or why |
|---|---|
| The source asks the origin | It needs a second login. It sees only the present, so it cannot judge the time between the snapshot and its own first look, nor a topic that it reads again. |
| An event trigger that logs DDL | It is exact, and tells `VACUUM FULL` from a rewrite. But it needs a superuser, and puts our code into the path of the origin's DDL. |
| **The heartbeat's query logs the catalog** | It is one more setting, and the readings lie in the log's order and stay in Kafka. It is made of the PostgreSQL source's queries and judged by its `Coverage`. The price is 8 KB of SQL to paste, and a stop where that source would copy. |

For MySQL the connector already repeats all DDL in a topic. We list the forms that are harmless, and stop at every other.

## What it took
- **A first reading that belongs to the snapshot.** Debezium forces a heartbeat before it ends the snapshot's transaction. The query finds that backend by its locks, and compares the catalog's `xmin`s with its horizon.
- **No write from after the DDL may land.** Committing at each heartbeat leaves a race, between its snapshot and its commit, and makes a backlog one commit. So the source reads the messages ahead,
  and takes a transaction once a reading's snapshot contains it. A `TRUNCATE` that the reading shows is then owed by the stream.
- **Small messages.** The session keeps a digest of each table in a setting, and logs only those that differ. Each reading names the one before it, so a lost one is noticed.
  Debezium keeps a counter for each message of a transaction in its offset and in the end record, so tables share messages of about 100 KB.

| Published tables, of 10 columns | The query, on a loaded machine |
|---|---|
| 10 | 12 ms |
| 100 | 27 ms |
| 1,000 | 107 ms |

## Wrong guesses
- *A record of MySQL's names both tables of a rename.* It has only the new one, so `ALTER TABLE t RENAME old` went unseen until a real connector was tried. The names now come from the statement.
- *Two equal readings mean that nothing happened between them.* A partition can be created, written and dropped there, and Debezium names only its root. The count of rows deleted from `pg_inherits` shows it, though late.

## What is left
We tried to break it with a real connector. A slot that is dropped or made again fails the connector, and repeated snapshots, a crash and other programs' messages left the rows right. Two attempts gave wrong rows,
and we found nothing in the records to tell them by: a slot that is advanced by hand while its `restart_lsn` stays, and MySQL's `XA ROLLBACK` after `XA PREPARE`. They are premises in the manual.

So are the settings between two checks. Each start of the connector leaves a notification, but none has the settings. To stop at every run that no check has met would stop a source whenever its
connector restarts while Kafka Connect's API or the cluster is away, and refuse every connector that has restarted before its source was declared.
