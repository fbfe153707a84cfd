# Sources: one source offset, a copy for each table, and a schema parsed once

Changes come from PostgreSQL and Kafka, and each must land once though the node that reads them dies or freezes.

## Where the position lives
These options were reasoned about, and only the last was built.

- **In Kafka's group offsets and PostgreSQL's slot.** They cannot commit with our rows. Replaying upserts ends in the right
  state, but on the way a reader sees rows go back in time, and a deleted row return.
- **In a row of a base table,** guarded by the ordinary check of keys read. That check remembers only the last million keys,
  so a source behind a bulk load would conflict for no reason, and each restart would wait for an epoch to read its position.
- **A source offset in the ledger:** a name, a version and a text, which a write may move only to the next version. It took about
  20 lines of the ledger. The declaration is in the same source offset, so changing it fences the reader as well.

Sources run beside the coordinator, which needs no assignment or lease of its own, and puts the status where `status` is
answered. The price is that all sources share one node's cores, a thread each.

## A first copy that survives a kill
PostgreSQL's snapshot dies with its connection. Carrying on by key from a later snapshot, and replaying the stream over both
halves, would lose no work, but an update that moves a key and omits a large value needs the old row, which the later snapshot
no longer has. So the unit is the table: each records the place in the log of its own copy, and the stream skips what that
copy holds. A kill costs the unfinished table. The same rule lets a table join a running source. Reasoned, not measured.

## Speed
`scripts/bench-sources`: three nodes of 4 GB, one table of six columns with one grouping view, 2,000,000 changes to 500,000
keys, from declaring the source until the view shows the last change. Every answer of every run equalled PostgreSQL's.
The broker, PostgreSQL and the nodes shared 18 of 32 cores with other builds and clusters, so the load average is given,
and runs differ by more than most changes would. In changes a second:

| Run | Load | Kafka, JSON | Debezium | Debezium with schemas | PostgreSQL copy | PostgreSQL stream |
|---|--:|--:|--:|--:|--:|--:|
| Copying by cursor | 52-59 | 142,377 | 137,135 | 113,265 | 295,015 | 295,549 |
| Parsing each message whole (`d94988e`) | 77-102 | 110,641 | 126,286 | **46,007** | 253,680 | 234,682 |
| Skipping a repeated schema (`a26711f`) | 91-136 | 107,664 | 114,504 | **78,154** | 177,844 | 149,933 |
| The same, once more | 97-103 | 134,924 | 163,430 | **128,578** | 266,635 | 301,670 |

Kafka Connect by default repeats the schema in every message, where it is most of the bytes. Parsing all of it is 40 lines
shorter, but missed the goal of 60,000 in its one run, so a message that begins with the same bytes as the last is parsed from its payload on.
Reading and committing take turns on one thread; overlapping them was not needed. Under a deep graph the engine sets the rate.

## What went wrong
- **Copying through a cursor, 1,000 rows a fetch, killed the node** on 500 rows of 3 MB, and would have killed each
  coordinator in turn. `COPY` gives one row at a time. One row of hundreds of megabytes could still do it, [until it was bounded](gaps-in-sources.md).
- **Positions were first kept by table name.** A table dropped and created again while its source was removed would have
  stayed empty, with the source `streaming`. They are now kept by the table's store. Found by reading.
- **The status said `streaming` just after a new declaration,** from the run before it. A test caught that by counting changes.
  A status now belongs to one revision of the declaration.
- Casting every name in `pg_publication_tables` to `regclass` worked for a superuser and was denied for a real source's user.
- Without a schema, `"1234"` is 1234 as text and -26588.24 as Debezium's Base64. So nothing is guessed, and a setting must say.

## Can the fault tests fail?
| Broken on purpose | `SourceFailoverIT` |
|---|---|
| The unfinished table is not emptied before it is copied again | Fails: deleted rows stay |
| A batch may end inside a transaction | Fails: the money does not add up |
| The ledger accepts any source offset | **Passes** |

We expected the frozen node to commit old rows on waking. In that run it did not; presumably it learned first that it was
deposed. So the fence is held by `LedgerTest` and `SinkTest`, which force that order.
