# Backups are text, read through SQL, and a restore fills the views afterwards

A backup must be of one point, must restore into any number of shards, and was the only way from one disk format to the next, until [feature levels](feature-levels.md).

## What to copy
Copying the replicas' checkpoint files would be fastest. But they are laid out by shard and by this release's format, so
they serve neither of the other two needs. That was reasoned, not built. The rows travel by `COPY` instead, and only
base tables': the views of Larkspur come back in 15 s.

One connection reads a table on one thread, and most rows are in a few tables. So the point is divided by shards, and
each connection pins it again and reads its shards of every table, on the node that leads them.

Larkspur, 10.4M rows, 650 MB as text and 231 MB in files; three nodes and the client on 18 shared cores, under 5,000
changes/s. Each is one run, and the first also warmed the nodes up.

| Connections to each node | Seconds | Rows/s |
|--:|--:|--:|
| 1 | 8.4 | 1.2M |
| 2 | 5.9 | 1.8M |
| 4 | 4.6 | 2.3M |

Checking the files took 0.9 s. Over the 150 s that held these three runs, the lag's p99 was 0.9 s and its worst 1.4 s.

## Does a point last for minutes?
We feared not, as the oldest pin is released when memory runs short. But a pin holds only what was unsaved when it was
taken, and from then on a snapshot of the disk. To see, we froze the client for 50 s four times, while 5.7M rows were
updated and four backfills ran. The backup took 204 s, and its files were byte for byte those of a quick one at the same
point. The node's shards grew from 402 MB to at most 795 MB at the times we looked. Nothing larger than 10.7M rows was tried.

A point does not survive a new generation, so a failover makes the backup start over. Carrying on would need state that
is kept by checkpoint and not by pin.

## Views before the rows, or after?
Both are in `RestoreRun`. 10.7M rows and 241 views, from 12 shards into four nodes with 16, on a machine with a load
average of 64 to 83; one run each.

| | Seconds |
|---|--:|
| Tables, rows, and then one migration that fills all views | 37 |
| The whole graph, and then the rows through it | 61 |
| The first, with the coordinator killed during the load | 40 |

After the third, `verify` found all 241 views right, and a backup of the restored cluster had the same rows by a sum of
their hashes. The slower way stays for a backup with [a view that cannot be filled](bugs/backup-not-restored.md).

## Sources
- **Positions.** The ledger had each source offset only as of the log's end, which is ahead of any point that can be read. It
  now keeps their moves since the checkpoint. With that undone on purpose, `SourceBackupIT` lost 3 of 583 rows.
- **Positions are filed by a table's store,** which has another number after a restore, so they are translated.
- **The right position is not enough for PostgreSQL.** The original goes on confirming its slot, so the server forgets
  the changes after the backup. Worse, a restored source with the same slot would evict the original's connection. Hence
  the copied slot, which is a flag because it makes the server keep its log.

## Unfinished restores
An `apply` that changes nothing records nothing, so a comment in the graph could not mark a restore as unfinished: in a
graph without views it would have stayed for good. A table does.

## A batch that commits late
A batch whose outcome was unknown is sent again. Its first copy could commit much later, from a node that had frozen,
over a newer change of that row. We found this by reasoning, and never saw it happen. Of three ways, only the last was built:

- **Fail the restore** after any unknown outcome. A failover would then cost the whole restore, and a new cluster.
- **A source offset** with each batch, as sources have. SQL would need a way to set one, and they would stay in the ledger for good.
- **A table that each batch also writes to,** and that is dropped when the load ends (`LoadGate`). The log already refuses
  a transaction on a table that is not live, so the nodes need nothing new. It cannot be the table that marks the restore as
  unfinished, as sources start writing before that one goes.
