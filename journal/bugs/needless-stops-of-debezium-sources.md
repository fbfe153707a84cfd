# S3-1 to S3-4, S3-7: a shifted UUID, and four needless stops

**Found by** an independent test of sources (model-run).

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S3-1 | MariaDB's `UUID` landed shifted if it ended in 00 | Debezium pads it on the wrong side, and the type was not compared | It is refused, as is [every type that cannot be compared](blind-spots-of-the-comparison.md) | `ComparedRowsTest`, for another type. The build has no MariaDB |
| S3-2 | A first nullable `NUMERIC`, or a first `DATE` from MySQL, went live, and then all the source's tables stopped | It needs another setting, but the connector was asked only if the declaration changed | `plan` and `apply` also ask when a followed table changes, and refuse what only the edit demands | `DebeziumTypesIT` |
| S3-3 | An integer key that is a `NUMERIC(12, 2)` here stopped the source | Its row was looked up as `1.00` | The origin casts it | `DebeziumTypesIT` |
| S3-4 | MySQL's `ADD (c INT, d INT)` stopped the source | The list form was unknown | It is read as one `ADD` for each | `MySqlDdlTest` |
| S3-7 | Group Replication went to another primary and back, and the source said that the log had gone back | Each member numbers from its own block, such as 19, 1000001, 20. Only a UUID's highest number is kept | See below | `LogPointsTest`, `DebeziumOrderIT` |

The fixes cost `plan` a call to the connector and the origin when a followed table changes.

## S3-7
**Fix.** A leap of over 1,000 GTIDs leaves a gap in `LogPoints`, into which later ones may come. A partition's mark keeps only the gaps that the topic of transactions has too. A change and an end of two blocks are ordered by the origin's time.
A fill reads no ends, so there a lower GTID with a later time is new. Without that it would have taken those changes for repeats, and filled in old values.

| Option | Why not |
|---|---|
| Exact sets of GTIDs | They grow without bound, as a partition has only its own transactions |
| A numbering for each million | Blocks are dealt again when members change |
| Gaps for every server | One that is restored from a backup could go back into a gap, and no longer stop the source. So only the UUID that the origin has as `group_replication_group_name` gets them |

**Cost.** One query for each run, and up to 16 gaps in a position, which older releases skip.

**Open (F4).** An independent test (model-run) made about 70 switchovers with kills, resets and truncations, and saw no stop. With blocks of 1,200 it did: a leap is only what is left of the old primary's block, and one of up to 1,000 leaves no gap.
By default that is about one switchover in a thousand. With gaps for every leap, near GTIDs too would have to be ordered by the members' clocks, which we did not risk. `LogPointsTest.alsoIfItHadLittleLeftOfThat` is expected to fail.
The source also stops if its origin is a replica outside the group, or at the first
return to a block that was left before the upgrade, or whose ends have expired.
