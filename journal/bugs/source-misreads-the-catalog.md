# A PostgreSQL source took an attached table for a new one, and a rewrite for a `TRUNCATE`

**How it showed.** A tester of the connectors found four ways in which a table differed from its origin for good, while its source said `streaming`.
None needs a fault. Those marked * were found beside them, while they were mended.

**Cause.** The [watch on the catalog](source-misses-origin-changes.md) took too little for proof that the stream had brought everything.

| At the origin | What was taken for proof | Fix |
|---|---|---|
| A table with rows lost a column and was attached, in one transaction. *An `ALTER TABLE` was rolled back after an attach | A column's row from an earlier command of the transaction meant that the partition was created empty. But attaching leaves dropped columns alone, and a rollback overwrites a command's number | Only live columns count, only rows that nobody has tried to change, and only if that transaction made the table |
| `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED`, in one transaction | A streamed truncation explained any file of its transaction | The file must have been made by `TRUNCATE`; see below |
| A followed partition was detached, changed and attached again. *So was its parent. *A plain table was a partition for a while | Nothing was noted of the table's own place | `Coverage` has the transactions that wrote the columns of the table and of each ancestor. Attaching writes all of them, so one must remain |
| *An ancestor was in the publication for a while, and changes were sent as its own | The catalog keeps no trace | A change to an ancestor in the stream has the table copied |
| *A partition that is published through its parent was named with a row filter for a while. *A filtered table's schema was published for a while | The publication's other rows were unchanged | The server's count of rows deleted from publications must be unchanged too, for such tables only |
| A column was added, filled, dropped and added again. *Or renamed, and its name used again | A new column with no default was NULL wherever the stream had not said otherwise | The stream's rows must have had the first few of the new columns, under their present names |

**Telling a truncation from a rewrite.** Both leave a new file and the same `xmin`. But files are numbered from the counter of OIDs. `TRUNCATE` gives the next
number to the table's TOAST table or first index, whereas a rewrite spends two on the types of its transient table. So a distance of one or two proves a truncation.
Other connections can only widen it. `SET TABLESPACE` spends none, so where there is a tablespace to move to, `relpages` must be 0 too, as no rewrite with rows leaves it.
To count the rows instead would cost a scan, and miss an update.

**Tests.** `OriginChangesTest` has each case, and also those that must still cost no copy: a `TRUNCATE` with a load, a new partition, several new columns.

**Cost.** The position has two more fields, which older releases skip. A table whose position lacks them is copied once, which also mends those that these bugs left wrong.
A `TRUNCATE` costs a copy if two other OIDs are taken in that instant, or if the table is reindexed before the source has looked. So does an edit of all
columns at once, and a new shared column beside one that is dropped.
A partition that is followed by itself and published through its parent is copied when any table leaves any publication of its database, and a table with
a row filter when any schema does. Both are copied when such a count is reset, as by a crash.

## Three more, found by a tester of this fix
| At the origin, between two looks | Fix |
|---|---|
| With `publish_via_partition_root`, a named partition's ancestor was published with a row filter that let nothing through | The count of rows deleted from publications is compared for every partition of such a publication |
| A table with a row filter was moved into a published schema, written, and moved back | The transaction that last moved it is part of that count |
| An old column had a new shared column's name for a while | Rows that have a new column must have all the old ones too |

`OriginChangesTest` has each. **Cost.** Such a partition is copied when any table leaves any publication. So is a table that gains a shared column beside one that is not sent, such as a generated one.

## A row filter that only the statistics told of
**How it showed.** The fixes above left this as a known issue. A second entry in the publication gave or lifted a row filter, and was taken back between two looks. The table was wrong until the
server's statistics had counted the deletion, some seconds later, and for good if `track_counts` was off or the server crashed first.

**Cause.** No query sees the deleted entry, and the stream has no word of the rows that it left out.

**Fix.** The server keeps a catalog's deleted rows until every slot has been confirmed beyond them, and the source confirms only after a look. `EXPLAIN ANALYZE` of a bitmap scan says how many entries the index had, and how many
of those were visible (`DeadRows`). If a hidden one names the table, an ancestor or their schema, the source notes the highest OID of any hidden entry, and copies the table when that has risen.
A count would not do, as the next edit cleans up after the last. The statistics are still compared, as OIDs wrap around.

**Tests.** `OriginChangesTest.aRowFilterThatWasAnotherForAWhileIsNoticedWithoutStatistics`, and the one after it.

**Cost.** Each look makes one more query for a table that has a row filter, and for a partition that could get one. Such an edit can cost two copies, as the statistics follow, and costs one even if it is rolled back
or is of another publication. The position has one more optional field, which older releases skip.
