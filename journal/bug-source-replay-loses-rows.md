# A source that read a table again deleted the rows that it rejected

**How it showed.** A tester of the connectors added a column to a table that followed a compacted Debezium topic. The last record of
one row left out a large value, and the one that had brought it was compacted. The row was deleted, and the value was then nowhere.

**Cause.** A topic that keeps every key is read into an emptied table. The record found no row to take its value from, and was rejected.
Any row whose last record was rejected went the same way, also after a reset, and in a PostgreSQL source's new copy.

**Fix.** The old rows stay at hand. `Sink.keep` puts back one whose new version is rejected, and marks it stale. In `Replay`, a record that
had landed before takes what it leaves out from the old row, unless that is stale or never had the column. After a reset nothing shows that the old
value is still right, so the record is rejected and the row stays.

**Tests.** Three in `KafkaGapsIT`, and `PostgresSourceTest.aRowThatIsRejectedInANewCopyStaysAsItWas`.

**Cost.** A lookup for each such record or reject. A PostgreSQL table with 500 rows that have become unreadable, and stay so, is copied
again whenever an update leaves out a large value. It used to lose them at the first such copy.
