# A source that read a table again deleted the rows that it rejected

**How it showed.** A tester of the connectors added a column to a table that followed a compacted Debezium topic. The last record of
one row left out a large value, and the one that had brought it was compacted. The row was deleted, and the value was then nowhere.

**Cause.** A topic that keeps every key is read into an emptied table. The record found no row to take its value from, and was rejected.
Any row whose last record was rejected went the same way, also after a reset, and in a PostgreSQL source's new copy.

**Fix.** The old rows stay at hand. `Sink.keep` puts back one whose new version is rejected, and marks it stale. In `Replay`, a record that
had landed before takes what it leaves out from the old row, unless that is stale or never had the column. After a reset nothing shows that the old
value is still right, so the record is rejected and the row stays.

**Tests.** Three in `KafkaGapsIT`, and `PostgresSourceTest.aRowThatIsRejectedInANewCopyStaysAsItWas`.

**Cost.** A lookup for each such record or reject.

## Two bugs of that fix
A tester of the fix found both.
- A row was deleted, its next record was rejected, and a new reading put the old row back. `Replay` took the deletion for its own emptying of the table. It now counts
  the key's changes. `KafkaGapsIT.aNewColumnDoesNotBringBackADeletedRowWhoseNextRecordIsRejected`.
- With 500 rows that stayed unreadable, a PostgreSQL table was copied for each update that left out a large value. The copy that was to clear the stale rows marked them again.
  A copy has the whole row, so it now marks only one that differs in a column of varying length. No other can be left out. `PostgresSourceTest.manyRowsThatStayUnreadableCostOneCopy`.

## What is left
If 500 rows stay unreadable and do differ in such a column, each of those updates still costs a copy, and its rejects. The stale rows are written with every commit, so their
number is bounded. To drop the rows, as before, or not to mark them, would end the copies and make the table wrong. `PostgresSourceTest` shows it.
