# A test of the fixes of sources

**By** an independent test (model-run), at `74062aa3`: one node, with real PostgreSQL, MySQL, MariaDB, Kafka and Debezium. Each case ran once.

## Broke, and fixed

**A plain `revert` emptied a live view.** One `apply` moved a view from `users` to `profiles`, had the source follow that instead, and dropped `users`.
`shunt revert --yes` then exited with 0. `users` came back empty, nothing followed it, and the view stayed empty.
`f18330ba` refused the same revert, but only because it would have dropped `profiles`. That table is now added by [a migration of its own](../views-wait-for-copies.md), so the guard no longer applied.
A revert that brings back a table and drops none is now refused if its migration changed a source. Test: `SourceSplitIT.noRevertBringsBackATableThatNothingFollowsAnyMore`.
The history does not keep which tables a source had, so this also refuses where the dropped table was not that source's. Applying the earlier files works, and waits for the copy.

## Open

- **A refused or cancelled `apply` can leave its source halted, for all its tables.** Follow a table or topic that does not exist, and have a live view read it.
  With PostgreSQL the change is refused, and the source stays `stopped`. With Kafka it waits until it is cancelled, and the source stays `retrying`. A table that Debezium has no snapshot of does as the first.
  `status` says so. The table that was added ahead stays followed. Asking the origin for it first would spare this.
- An `apply` that is repeated just after the origin was mended is refused with the old reason, as a stopped source tries again only every 30 s.
- `apply --no-wait` of a new source table and a new view over it exits with 3, where `f18330ba` gave 0. The changelog now says so.
- A zero date in a MySQL table without a key landed as NULL. The comparison stopped the source just afterwards. This was known.
- From the code, and not measured: in a table without a key, a date that equals its column's default, such as `9999-12-31`, costs a scan of the origin's table for each commit.
- From the code: a revert to a table that was kept, but is no longer followed, shows its old rows.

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
