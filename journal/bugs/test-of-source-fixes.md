# A test of the fixes of sources

**By** an independent test (model-run), at `74062aa3`: one node, with real PostgreSQL, MySQL, MariaDB, Kafka and Debezium. Each case ran once.

## Broke, and fixed

**A plain `revert` emptied a live view.** One `apply` moved a view from `users` to `profiles`, had the source follow that instead, and dropped `users`.
`shunt revert --yes` then exited with 0. `users` came back empty, nothing followed it, and the view stayed empty.
`f18330ba` refused the same revert, but only because it would have dropped `profiles`. That table is now added by [a migration of its own](../views-wait-for-copies.md), so the guard no longer applied.
A revert that brings back a table and drops none is now refused if its migration changed a source. Test: `SourceSplitIT.noRevertBringsBackATableThatNothingFollowsAnyMore`.
The history does not keep which tables a source had, so this also refuses where the dropped table was not that source's. Applying the earlier files works, and waits for the copy.

**A `revert` showed old rows as `fresh`.** The same change, but `users` was kept. After the revert the view counted 100 rows where the origin had 101, and was `fresh`.
`f18330ba` refused, again only as it would have dropped `profiles`. The source can also give the table up in a later migration.
`UnfollowedTables` refuses a revert by which a view comes to read a table that no source feeds, if a source has been changed or removed by that migration or since.
That also refuses some reverts to a table that clients write. Test: `SourceSplitIT.noRevertTurnsAViewToATableThatIsNoLongerFollowed`.

**A refused or cancelled `apply` left its source halted, for all its tables,** if it followed a table or topic that does not exist, and had a live view read it. The table had been added ahead, and stayed.
The coordinator now asks the origin before it adds tables that a live view waits for, and for PostgreSQL by the reader's own look-up, so a wrong key is found too.
Tests: `aTableThatTheOriginCannotGiveIsNotAdded` and `aTopicThatKafkaLacksIsNotAdded`, in `SourceSplitIT`.

## Open

- **A refused or cancelled `apply` can still leave its source halted,** where asking ahead does not tell: a row that does not fit, a table that Debezium has no snapshot of, or an origin that was out of reach when it was asked.
  To stop following the table afterwards would take a third migration, which must outlast the queue's entry, and so something new in the log.
- **A read during a first copy gets no warning.** Each node has the source's record, but that is ahead of the point that a read sees, and does not say at which point the copy ended.
  A warning taken from it would end before the rows can be read. `01U01` also promises an answer that was right at the point that it names. Judged from the code, and not built.
- An `apply` that is repeated just after the origin was mended is refused with the old reason, as a stopped source tries again only every 30 s.
- `apply --no-wait` of a new source table and a new view over it exits with 3, where `f18330ba` gave 0. The changelog now says so.
- A zero date in a MySQL table without a key landed as NULL. The comparison stopped the source just afterwards. This was known.
- From the code, and not measured: in a table without a key, a date that equals its column's default, such as `9999-12-31`, costs a scan of the origin's table for each commit.

## Held

| Fix | Tried |
|---|---|
| Views wait for copies | A reader saw only whole answers through a split from PostgreSQL (100,000 rows), two from plain Kafka (600,000), an empty topic, a split into a renamed source, wider column types, and a reset |
| Seeds | Offsets, `Z`, compact ISO times, one-digit fields, padding, empty fields and impossible dates, applied and read |
| MySQL | 10,000 rows with NULL dates; a burst and then silence, with and without heartbeats; a logged statement on another table, beside a rejected row; a zero `DATETIME(6)` and a zero `TIMESTAMP` whose columns have defaults |
| MariaDB | Compression that is on before the `apply`, and that is turned on afterwards |

## Replaced checks

- X3's probe read a table that the refused `apply` never created. Its two copies are together as strict. One keeps the trigger, and accepts the refusal that the probe accepted. The other keeps the reader, and turns compression on later.
  The first would accept any refusal; the one that it got names `log_bin_compress`.
- `aZeroDateDoesNotLandAsTheValueThatIsSentForIt` has both assertions of the two tests that it replaced, for three kinds of column, and expects no failure.

## Not tried

Sinks, restores, several nodes, a killed coordinator, expired records, fills' costs, and X6, X9 and X10.
