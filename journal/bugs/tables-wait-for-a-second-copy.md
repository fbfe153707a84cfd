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

**Fixed: a widened column of a Kafka source without a `connector`.** `TopicFill` reads the topic beside the stream, as it does for a new column, and then writes all rows that differ in one commit. The stream waits only for that scan and commit.
Until then the source's record keeps the old rounding, so a later run, or an earlier release, reads the topic again. At any stop meanwhile, as for a row whose record is gone, the run falls back on the old way, which costs a second reading.
`KafkaSourceIT.theOtherTablesGoOnMeanwhileAndARunThatEndsForgetsNothing` shows it. On a real node with 900,000 records and a kill in the middle, the other table grew in every second of the reading, and all values changed at once.
A stream that is over 3 s behind gets all the time, so the fill waits for it to catch up.

**Open: a source with a `connector`.** The same fill would not do there. The comparison with the origin would stop at each rounded value meanwhile, and a table that is read again must be compared before it lands, which
needs the stream to stand at the reading's place. An added table also needs its transactions counted. We did not build that.
