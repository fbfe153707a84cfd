# A cursor went on behind the rows of a FETCH that had failed (H2-5)

**Found by** an independent test of histories (model-run). `b213ac10` has it too.

**How it showed.** `FETCH 150000` from a subscription timed out. After `ROLLBACK TO`, as psql's `ON_ERROR_ROLLBACK` sends, the next began behind those rows, and the subscriber had 50,000 of 200,000.

**Cause.** The rows of a failed `FETCH` were taken for ones that the client did not want. Only a query's own errors closed its cursor.

**Fix.** Any error while rows are taken from a cursor closes it, as in PostgreSQL. The next `FETCH` gives `34000`.

**Test.** `RightsAtCommitTest.aCursorDoesNotGoOnBehindTheRowsOfAFetchThatFailed`.
