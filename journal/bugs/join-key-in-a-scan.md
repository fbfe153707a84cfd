# A scan of a join kept thousands of one key's long rows

**How it showed.** A view that is computed on read joins one shop to 2,000 notes of 10 kB. If a note was an array, JSON or a `CHAR`, the
scan allocated 40 MB before it gave its first row, and kept all the notes. With `TEXT` it was 1 MB. Nothing counted that memory, so longer
values or a few readers could fill a node's heap.

**Cause.** `SideScan` keeps up to 4,096 rows of a key, and stopped sooner only for the characters of plain texts.

**Fix.** It weighs every value, and stops at 512 KiB.

**Test.** `SideScanTest`. Three of its four cases fail without the fix.

**Cost.** Of a key with many rows of more than three columns, fewer are kept, and the rest are read again for each partner. We did not measure that.

**Left.** These bytes still do not count against the queries' memory. Each scan counts 384 KiB there, which limits how many are open.
