# Hundreds of updates of long rows ended a node (R3-9)

**Found by** an independent test of limits (model-run).

**How it showed.** 200 to 400 clients updated or deleted rows of 1.9 MB at once, and a node of 1 GB ran out of heap. So it did when 300 clients each filtered one JSONB of 1 MB.

**Cause.** Long scans take turns. A scan read and decoded its row, then waited for a turn, and only then counted the row. A paused scan did not count the batch that its cursor kept.
A scan that only filtered needed no turn, so hundreds made their documents' trees at once. We had guessed at the gateway's pages, which are unchanged.

**Fix.** A scan takes its turn before it reads a block of 128 KiB or more. It counts a long row without waiting, and goes on counting it while it is paused or gives way.
Counting alone saved the node from the updates, but not from the filters, and it refused 12 of 30 readers. With the turn, all 30 succeed.

**Cost.** A lookup of a long row waits for a turn. More of a large crowd get `53200`: of 400 updates of 40 such rows each, 19 succeeded, against 65 when the old node survived.
Crowds that name their keys wait where they were refused:, most of 200 deletions of 40 rows each had not ended after 110 s.

**Left.** Rows that no checkpoint has moved to a file yet are read without a turn. The tree of the document that a scan works on is not counted.

**Test.** `LongRowScanTest`, and the tester's crowds.
