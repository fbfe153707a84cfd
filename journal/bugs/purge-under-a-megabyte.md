# P23: a purge of many small rows failed with `40001`

**How it showed.** On three nodes, a `DELETE ... WHERE` of 110,000 rows that was its own transaction got `40001` after 25 s, while three clients deleted single
rows. So did one of 3,000 rows, with a condition or by key. One of 260,000 rows succeeded.

**Cause.** Only a load can reserve its place in the order of commits, and a transaction became one only at 1 MiB. A deletion is just a key, so 110,000 fit below that.
Each of the eight tries then needed a moment in which nobody wrote any of its rows.

**Fix.** After four refusals, a statement of 1,000 rows or more runs as a load whatever its size. If that conflicts too, it reserves its place as any load does.
The same three statements then took 13.0, 2.2 and 0.5 s, on busy cores, and their counts and those of the other clients added up to the rows there were.

**Test.** `TransactionsTest.aStatementOfManySmallRowsSucceedsThoughTheyKeepChanging`.

**Cost.** Such a statement locks all keys within its bounds while it reads, and waits for another large transaction. The other clients waited up to 1.8 s, against 1.9 s before.
A statement of fewer rows still fails after eight conflicts, as documented.
