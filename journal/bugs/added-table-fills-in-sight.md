# A table that was added to a source filled in sight (K59)

**Found by** a reading of the manual against the promises (model-run).

**How it showed.** A table of 1,000 rows was added to a PostgreSQL source. Readers and views saw it with 100 rows and then 500, which the origin never had.

**Cause.** `TableFill` committed each range of keys as it came. That is right for a hidden column, but nothing hid a table.

**Fix.** Its ranges and its changes wait in `HiddenRows`, and land as one transaction. See [the options](../looking-at-the-origin.md#tables-that-fill-k59). A first copy was committed as its rows came too, and is now one transaction, as a second copy always was.

**Test.** `AddedTableTest`.

**Cost.** A scratch file of the table's size on the coordinator's node. A failover begins the table again, and the source's other tables wait while it lands. A failover also begins all of a first copy again, where it kept the finished tables.
