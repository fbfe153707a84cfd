# S3-1 to S3-4, S3-7: a shifted UUID, and four needless stops

**Found by** an independent test of sources (model-run).

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S3-1 | MariaDB's `UUID` landed shifted if it ended in 00 | Debezium pads it on the wrong side, and the type was not compared | It is refused, as is [every type that cannot be compared](blind-spots-of-the-comparison.md) | `ComparedRowsTest`, for another type. The build has no MariaDB |
| S3-2 | A first nullable `NUMERIC`, or a first `DATE` from MySQL, went live, and then all the source's tables stopped | It needs another setting, but the connector was asked only if the declaration changed | `plan` and `apply` also ask when a followed table changes, and refuse what only the edit demands | `DebeziumTypesIT` |
| S3-3 | An integer key that is a `NUMERIC(12, 2)` here stopped the source | Its row was looked up as `1.00` | The origin casts it | `DebeziumTypesIT` |
| S3-4 | MySQL's `ADD (c INT, d INT)` stopped the source | The list form was unknown | It is read as one `ADD` for each | `MySqlDdlTest` |
| S3-7 | Group Replication went to another primary and back, and the source said that the log had gone back | Each member numbers from its own block, such as 19, 1000001, 20. Only a UUID's highest number is kept | **Open** | `LogPointsTest`, expected to fail |

The fixes cost `plan` a call to the connector and the origin when a followed table changes.

**S3-7** was thought over, with no fix written. Sets of GTIDs would grow without bound, as each partition's mark has only its own transactions. A numbering for each million would fit only the first blocks, as they are dealt again
when members change, and at each million an ordinary server's uncounted changes could no longer be ordered. A fix has to order MySQL's changes by their place in the topic of transactions.
