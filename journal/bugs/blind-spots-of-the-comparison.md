# S2-1 to S2-10: the first comparison with the origin had blind spots, and stopped for nothing

**Found by** an independent test of sources (model-run), before [it](../looking-at-the-origin.md) was released.

| | How it showed | Cause | Fix |
|---|---|---|---|
| S2-1 | An `INTERVAL` that was updated under another name of its table stayed old | A doubt needed only a comparable key | A trace that nothing harmless explains needs all columns |
| S2-1 | One reject ended all comparing of a table without a key | Nothing tells which row a reject was for | Each reject excuses one row |
| S2-2 | A grant on the schema, or a new column, stopped a table with a key of `citext`, `inet` or MySQL's `ENUM` | Those could not be compared | They can. And a trace that a grant explains stops no table |
| S2-3 | A `REAL` or an array with -0 stopped the source | Only a `DOUBLE PRECISION`'s zero lost its sign | All do |
| S2-4 | A wrong large value in a busy row was never found | Any change excused its row, also one that left that value out | The watch keeps the columns that every change left out, and those are compared |
| S2-5 | An `UPDATE` with a join, logged as a statement, passed | Only writes to one table were recognised | One that names a followed table puts it in doubt |
| S2-6 | A column that MySQL's login could not read was not compared | The catalog hides it | That stops the source |
| S2-7 | Each range was a scan and a sort of the origin's whole table | Ranges went by the order of the key's columns here | They go by that of the origin's index |
| S2-8 | Widening a key for which a row had been rejected stopped the source | The comparison could now read that row, and missed it here | The topic is read again, which brings it |
| S2-9, S2-10 | After the fix of S2-1, a repeated grant on the schema stopped a table with a rare type, and a new grant excused its renaming | It changes no right, and so looked like a renaming | Only the table's own trace needs all columns |

**Tests.** `DebeziumCatalogIT.aColumnThatCannotBeComparedPassesOnlyIfHarmlessDdlExplainsTheDoubt`; `DebeziumMySqlIT.aTableWithoutAKeyIsComparedTooThoughARowWasRejected` and `soIsOneWithAKeyOfBytesTextAndATime`; `ComparedRowsTest.norAValueOfItsOwnThatEachChangeLeavesOut`; `DebeziumMySqlIT.norAfterSuchAStatementWithAJoin` and `aLoginMustSeeEveryFollowedColumn`; `DebeziumCatalogIT.aRowThatWasRejectedForItsKeyComesOnceThatIsWidened`.

A later reading (model-run) found two more. A table in doubt passed if over 500 of its rows had been rejected, as every row then counts as stale: it now stops the source.
And restarts could keep a round from ever reaching a large table's end: it now goes on where it was. `ComparedRowsTest` shows both.

## Rare types, and rounds that resume
**How it showed.** Of `money`, `timetz` and many pairs such as a timestamp in a `TEXT`, only NULL was compared, and a table with such a key not at all. So an unsent change stayed for good.
A round that went on after a restart found no row that only Shunt had.

**Fix.** "Not compared" no longer exists for a type. Each pair has a `Form`, or `ComparedColumns` refuses it, in `plan` and at each start, and advises a type by trying the forms.
Where a column keeps its sender's spelling, as a `TEXT` does of a timestamp, both sides are read as the origin's type before they are compared.
A round now has two passes, each with a place: through the origin's rows, and then through the rows here that were not met there, 50 keys to a query.

We tried to accept `name`, and found that Debezium's log records have another value for it than its snapshot. It is refused. A key of `ENUM('a', 'A')`, which was a lead, passes.
A second independent test (model-run) found two needless stops: `VARBIT(1)` is sent as a boolean, which is now known, and MySQL's `DOUBLE(12, 3)` rounds unevenly into a `NUMERIC(12, 2)`, which is now refused.

**Tests.** `DebeziumTypesIT` sends 78 pairs of types through real connectors, from a snapshot and from the log, and changes each behind their backs. `ComparedRowsTest`'s `aValueOfARareTypeIsComparedToo`, `aTypeThatCannotBeComparedIsRefused` and `andStillFindsARowThatTheOriginLacks`.
`DebeziumOrderIT` had rested on the blind spot: its origin had only `POINT`s. That origin now takes each made-up change, so its copies are compared too.
S2-1's case in `DebeziumCatalogIT` is now `aColumnOfARareTypeSettlesADoubtAsAnyOther`, and expects the stop to name the changed column.

**Cost.** A source that follows a refused type stops at the upgrade until that column is local. PostGIS and pgvector are refused as we had neither to try. A round that has resumed reads some rows twice.
A key of a `SET`, or of an `ENUM` with a quote or a rare letter, is ordered by its text, so each range sorts the table.

## Over 500 rejected rows
Only 500 stale keys are kept. Beyond that every row counted as rejected, so the comparison excused all. Now it excuses just those that are still unreadable at the origin, and stops at any other difference.
A table without a key [counts its rejects](comparison-missed-rows.md).
The cost is a stop for a row that really was rejected but could be read now, as after an update that left out a large value. `ComparedRowsTest.soManyExcuseOnlyTheRowsThatWouldStillBeRejected` shows it.
