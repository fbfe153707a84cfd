# T4, T6, T9, C2, B1, B2: after a key got another type, rows were doubled or merged

**Found by** an independent test (model-run).

**How it showed.** `CHAR(6)`, `BOOLEAN` or `TIMESTAMP` to `TEXT` left each row twice, and deleted ones stayed. `TEXT` to `INT` made `'007'` a 7, which the origin's `'7'` then overwrote. The source streamed.

**Cause.** The swap casts the stored keys, and the stream spells them as the origin does. Where the column was read again, that only upserted.

**Fix.** [Any edit that is not proven](../edits-of-a-followed-table.md) has the table read again. If it is of the key, the rows that do not come again go. It is refused if the topic is too short.
The same mistake was in two more places: a column that joins PostgreSQL's key though it has rounded or respelt a value, or a row is stale (B1, B2), and another `timestamps` or `decimals`.

**Tests.** In `SourceTableChangesIT`: `aKeyOfAnotherTypeDoublesNoRow`, `aKeyThatACastHasSpeltOtherwiseStopsTheSourceUntilItIsTextAgain` and the one after it. In `EditedTopicIT`:
`aKeyThatBecomesTextIsSpeltAsTheRecordsHaveItAndDoublesNoRow`, `anotherUnitOfTimeHoldsForTheOldRowsToo`, `anEditThatNeedsExpiredRecordsIsRefusedAndAProvenOneIsNot`. `RandomSourceEditsIT`.

**Cost.** A copy from the origin, for which the source's tables wait.
