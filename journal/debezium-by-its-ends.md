# Debezium's transactions are committed by their ends

**The problem.** A Kafka source committed cuts of offsets, and had to infer where Debezium's transactions ended: from a second of silence, and from counts that it kept in
bounded memory ([the history](bugs/kafka-transactions-in-parts.md)). The first run against a real connector, 3.7.1, showed torn totals after a crash, repeated rows after a lost connection,
rows that a second snapshot should have deleted, and rows lost under another key. The source said `streaming` throughout.

**The rule now.** A table equals its origin at one of the origin's commits, or its source stops and names the cause and the remedy.

## Options
| Option | Why not, or why |
|---|---|
| Keep the cuts, and add a test for repeats | Ten classes with 1,800 lines served the guess, and seven fixes had not ended it. |
| Stage changes by transaction in a `ScratchMap` | Every record is copied to disk and back, the position is the lowest staged offset, and a staged repeat looks just like a change whose end is late. |
| **Merge the partitions' heads** | A partition's first copies are in the origin's order, so Kafka is the stage. The reader takes the next end, and from each partition the records up to it. Memory is one fetch for each partition. A large transaction goes to the sink's files as any other does. |

## What the records do and do not say
Read in Debezium's source, and seen in its topics for PostgreSQL 15 and MySQL.
- **The order of commits** is in an end's id: an LSN, a place in the binlog, or a GTID. A change's own LSN does not rise across overlapping transactions, and the rows of a `COPY` share one.
  But `source.sequence` begins with the previous commit, which places a change before its end has come (`LogPoint`). A wrong verdict there leaves a count unmet, and so cannot tear a transaction.
- **`total_order` is not stable.** When PostgreSQL's connector resumes within a transaction that overlapped an earlier one, it passes that one's `BEGIN` and `COMMIT` again. That sends an end that counts none, and
  resets the counters. The rest is then numbered from 1, and the end counts only the rest. So a change is told by its LSN and key, and after a second `BEGIN` only what was sent since is counted.
  This was read in the source and is tested with written records. It was not seen to happen.
- **A snapshot has no count and no end**, only marks on its first and last rows. The last may be in a topic that is not followed, and an empty table has no row to mark, so the source looks at the last record of the
  connector's other topics. A snapshot is ordered against the ends by the time at which it was sent, as it is often of another server, whose log does not compare.
- **A blocking snapshot looks like a complete one**, and its filter is in no record. The settings, the connector's run and a null `sequence` tell them apart, and otherwise the source stops.

## Wrong guesses
- *A repeat goes to the partition of its first copy.* Not if it has no key. The first run of `DebeziumCrashIT`, with three partitions, repeated rows of a table without a key. Worse, a first copy that died with its worker
  then comes behind later changes. Such a topic must now have one partition. A counted truncation is told by the commits that have landed.
- *Counts can always be demanded.* Not of records that retention or compaction has removed. So a reading from the beginning is one commit, and a flaw in it is forgiven if a complete snapshot follows.

## Two snapshots that gave a wrong answer
**One in which all the source's tables are empty** has no record in their topics. A complete snapshot begins a run of the connector, and each change names its run in a header; ends do not.
So `SnapshotWatch` looks into the other topics before the first change of a run is taken, and every 5 s while the source rests. It reads each partition's last records, and more only where the run has changed.
The first design emptied the tables. But a snapshot that was narrowed to other tables, by settings that have since been undone, has the very same records. So the source stops if a table had rows.

**Rows in a partition that stalls.**
| Option | Why not, or why |
|---|---|
| Wait until every partition has a later record | A quiet table would be `copying` for good. |
| Ask Kafka Connect for its saved offsets, which follow the brokers' acknowledgements | It would prove the snapshot whole, but they are saved every 60 s by default, and a `connector` that is a file has none. Not built. |
| Stop at a late row | Brokers answer some milliseconds apart, so ordinary snapshots would stop now and then. |
| Let the late row land, as before | It is silent, and brings back a row that a truncation in another partition has removed. |
| **Demand both marks of each table, and read all again at a late row** | In a topic of one partition the marks prove a table whole. A late row is logged and shown in `status`, and the source is `copying` until it has mended itself. |

With `snapshot.max.threads` above 1, Debezium 3.7 marks the last row of the last chunk, while other threads may still be sending. That was read in its source, and the setting is refused.

## What was given up
- Kafka's own transactions still need the batches, and so the client's inner classes (`BatchFetcher`, `Scout`). The public consumer shows neither producers nor markers. A source with a connector uses them only to tell compaction from markers.
- After compaction has taken an unread record, a value that is left out stops the source. A search of the partition used to excuse some.
- A first snapshot is one commit, so a failover begins it again.

## Speed
One node and a broker on four cores of a machine with a load of 76, and 300,000 written changes without schemas, half of them creations, from the declaration to the last commit:
6.2 s and 4.6 s in transactions of two, and 2.7 s in transactions of 1,000. Each was run once, and the earlier reader was not timed on them. A transaction no longer waits a second to land.
