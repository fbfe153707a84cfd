# K27: all of a source's tables stand still while one is read again

**Found by** a review of the known limits (model-run), at `b213ac10`. **Fixed in part.**

**Cause.** A second copy was made on the reader's thread, in the transaction that then brought the other tables up to it.

**Fixed: a widened column of a PostgreSQL source.** The old rows are right but for their rounding, so the stream can go on writing them in sight, in whole transactions. `TableFill` reads the table by ranges into a scratch file,
drops each row that the stream changes, and lands the rest at once. It needs feature level 5. A table with stale rows is copied as before, and so is one whose update leaves out a large value of that column.
It costs a write of every row, where the copy wrote only those that differ. `WidenedColumnTest` shows it.

**Open: a table that has changed behind the stream's back,** which is what `SecondCopyTest` and `PostgresSourceTest` expect to fail on. We found no way to let the others go on that keeps transactions whole:

| Option | Why not |
|---|---|
| Freeze that table, and let the others go on | A later transaction that writes to both shows in part |
| Let only those land that write no frozen table | The stream does not show which one changed it. `INSERT INTO archive SELECT ...; DROP TABLE last_year` looks like an insertion, and its rows would count twice. A line could also land before its order |
| Find that transaction in the catalog | It has only the last writer of a row, and nothing of a dropped partition |
| Go on only if no other table was written between the last good look and the copy's snapshot, and only up to the first write of the frozen one | It is sound, and would pass `SecondCopyTest`, whose origin is idle. Under any steady writes it never applies |
| Apply the stream to the old rows in sight | The table then mixes rows from before and after `ALTER ... USING v * 100` |

None of these was built. `SecondCopyTest.noTransactionThatHasRewrittenTheOneShowsInTheOtherBeforeTheCopy` guards against the first two.

**Not reached: Kafka sources,** after a widened column or an added table. Those could go on, with a second reader beside the first.
