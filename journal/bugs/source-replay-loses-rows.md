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

## A copy for each update
**How it showed.** The fix for the second left this as a known issue. If 500 rows stayed unreadable and did differ in such a column, each update that left out a large value still cost a copy, and its rejects.

**Cause.** The stale rows are written with every commit, so their number is bounded, and beyond it no row is trusted. The copy that was to clear them reached that bound again.

**Fix.** The run that has made a copy has seen every row. It keeps all that were rejected, then and since, in a scratch map (`RejectedRows`), each with the columns that were unreadable. Any other row lends its large values.
An update that is unreadable itself, or leaves out an unreadable value, is rejected without a copy. Nothing more is written to the log.

**Tests.** `PostgresSourceTest.soDoTheyIfTheirLargeValuesHaveChangedToo`, and the one after it.

**Cost.** A lookup for each change of a table that has had rejects since this run copied it. While there are 500 such rows, the first of those updates after a restart or a failover still costs a copy, and so does
one that makes a rejected row readable without sending its large value. Only a copy can mend that row.
