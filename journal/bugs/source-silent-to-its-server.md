# W8: a source never got past a `TRUNCATE` of a large table

**How it showed.** The server hung up for its `wal_sender_timeout`, and the source began the same transaction again, without end.

**Cause.** The driver answers the server only while it is read, and the reader was scanning the table. A long commit did the same.

**Fix.** `SlotStream` answers from a thread of its own. Turning the timeout off would let a frozen node hold up the server's shutdown.

**Test.** `PostgresSourceTest`. **Cost.** A thread for each source.
