# A source fills a new column before the swap

**The problem.** Adding a column that the origin had always had was planned as metadata. It went live with its default, and the source then copied the table again in one
transaction, which deleted and inserted every row. With the earlier engine all its tables stood still for 673 s at 2M rows.

## Where the values go
| Option | Why not, or why |
|---|---|
| A second table, filled by a second reader | Every view below it would be built again, though none of its rows changes. |
| A backfill on the shards | Only the coordinator's node can reach the origin, and the values must stand at the source's position. |
| **The table's own rows, in slots that the live version does not read** | A row already says how many slots it has, and an update is dropped for each reader in whose columns it is equal. The log needs only to accept one more definition of the table. |

A rollback leaves the values in the rows. The next column would get the same slot, perhaps with another type, so the journal notes such slots as spent.

## Keeping step with the stream
**PostgreSQL** is read by ranges of its key, in the stream's thread. A range waits until the stream has passed the place of its reading, and loses the rows that the stream changes meanwhile.
The last key commits with the rows. The next range is read only when the stream has caught up, which bounds its lag. One long snapshot would hold back `VACUUM`, and could not be resumed.

An update leaves out a large value, which an unfilled row lacks too. Marking the row for another pass would never end for a hot one. So the source asks the server for the row. That value
may be ahead of the stream, which is harmless while it is hidden, and the fill ends only when the stream has passed it.

**Kafka** cannot be read by key. A second consumer collects the last values in a file until it stands exactly at the table's position. They are then merged into the table's own rows, so a mistake
in that second reading cannot alter a column that is in sight. The file is lost at a failover. If it lacks a row's value, the fill gives up and the old way takes over, which names the cause.

**A wrong guess** was that the stream keeps up with such updates. With one in every transaction it managed about five a second, and the fill never began. Looking a row up waits for an epoch,
which made the batch due, so each transaction waited for another. A batch now gathers for twice as long as it has waited. The same run, of 1M rows on three nodes with two coordinators killed,
then gave only right totals. It took 72 s against a bound of 63 s, on three cores at a load of 80.

## A reset
The old rows go to a scratch file, and a row that comes again unchanged is not written.

## Figures
`scripts/bench-sources ROWS postgres` and `kafka`: one node and its origin on three cores of a machine with a load of 40 to 80, under about 2,000 changes a second. Each was run once.

| | Rows | First reading | New column | Worst lag meanwhile | Reset |
|---|--:|--:|--:|--:|--:|
| PostgreSQL | 2M | 8.3 s | 9.0 s | 0.7 s | 10.2 s |
| PostgreSQL | 20M | 47 s | 104 s | 2.1 s | 131 s |
| Kafka | 2M | 15.9 s | 20.8 s | 1.3 s | |
| Kafka | 20M | 196 s | 193 s | 1.8 s | |

The fills of 20M rows were estimated at 133 s and 138 s. Kafka's shared its cores with a build. The reset of 20M rows wrote none, but its scratch file makes it slower than a first reading.

## What is left
- A table that is added to a source with a `connector` still holds up the others, and so does a widened column.
- The estimate knows neither the origin's speed nor a topic's length, and new state below the column is estimated from its default. `--cpu-share` does not slow a fill.
