# A source must not mislead

**Problem.** A review found four ways in which a source's views were wrong or stale under a status that said all was well.
After its PostgreSQL server was replaced by a standby that was behind, a source skipped 500 committed rows, kept 2,000 lost
ones, and said `streaming`. A stopped source's views were `fresh`. A reset emptied the live table first. And a column that was
added here held its default in all old rows. The choices below were reasoned, and `SourceTruthIT` and `KafkaSourceIT` bring
each case about on a real server.

## An origin that goes back in time
- **Comparing the end of the server's log with our position** is the obvious check, and is a race. Under load the server has
  written past the position before the source has reconnected.
- **The timeline** tells exactly where a promoted standby branched off. But a server that is restored from a snapshot of its
  disk only recovers from a crash, and keeps its timeline.
- **Reading the last stretch again** catches that too. The slot is on the restored disk, so it stands before the branch. We
  begin the stream there, and the last transaction before our position must come again, with the same commit time. It costs
  nothing in the usual case, where the slot stands at the position. It missed a slot that somebody made anew after the branch, which is [now checked too](bugs/source-misses-origin-changes.md).

We do all three. We first meant to confirm the slot one transaction late, so that there would always be one to compare. That
would make the server keep its whole log while our tables are quiet, and is not needed: an old slot is old of itself.

**Stop, or copy again?** The tables here may hold the only copy of what the origin lost, so a person decides. The same goes for
an edit of the publication. Where the origin is plainly still the truth, as after a partition is detached, the source now copies
again by itself. That was not safe while a copy began by emptying the table.

## Copying out of sight
A hidden table and a swap would need a migration, and could not run beside one. Comparing old rows with new would spare the
views most changes, but needs the keys of both on disk. We delete all and insert all in one
[large transaction](large-updates.md): the views do twice the least work, and nothing new had to be built. The copy is from a
later place than the source's other tables stand at, so the stream's changes up to that place join the same transaction.

## An attached partition
One that was created, filled and attached in one transaction looked like one that was created as a partition, as we compared
only transaction ids. Command ids tell them apart. On PostgreSQL 15, `ATTACH` writes every column's row in `pg_attribute` with
the command id of the row in `pg_inherits` (6 and 6, 3 and 3), and `PARTITION OF` writes them earlier (1 and 3). A mistake in
one direction now costs only a copy. Looking for siblings found three: `ALTER COLUMN ... TYPE ... USING`, `ADD COLUMN ...
DEFAULT` and a move out of a published schema and back all change rows and send nothing.

## Tombstones
Kafka does not say what compaction removed, and gaps in the offsets are normal. But a tombstone lives for at least
`delete.retention.ms`, and an unread one was written after the source was last up to date. So a gap is a risk only if that
time is longer ago. The same time is the source's lag in seconds, which views now add to their own.
