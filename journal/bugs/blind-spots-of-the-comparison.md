# S2-1 to S2-6: the first comparison with the origin had blind spots, and stopped for nothing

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

**Tests.** `DebeziumCatalogIT.aColumnThatCannotBeComparedPassesOnlyIfHarmlessDdlExplainsTheDoubt`; `DebeziumMySqlIT.aTableWithoutAKeyIsComparedTooThoughARowWasRejected` and `soIsOneWithAKeyOfBytesTextAndATime`; `ComparedRowsTest.norAValueOfItsOwnThatEachChangeLeavesOut`; `DebeziumMySqlIT.norAfterSuchAStatementWithAJoin` and `aLoginMustSeeEveryFollowedColumn`.
