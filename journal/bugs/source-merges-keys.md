# A source merged rows whose keys it had rounded

**How it showed.** A tester of the connectors changed a key from `DATE` to `TIMESTAMP` at a PostgreSQL origin. The source copied the table again and said `streaming`,
with one row of the origin's four. So it was with a `TIMESTAMPTZ(3)` for a `TIMESTAMPTZ`, and an `INT` for the texts `7` and `007`: two rows became one, and deleting either deleted it.

**Cause.** Only the names of the key's columns were compared. Their values were read as an assignment reads them, which rounds. Kafka's keys were too.

**Fix.** Both kinds of source read through `Target.parse`. There a key that has lost something is unreadable (`Exactness.isLossy`), so it stops the source or goes to the rejects.
If the column is `TEXT` or `VARCHAR` in PostgreSQL, each spelling is a key of its own, and only the one that the type here prints is read. A topic has no types, so there
two spellings of one instant or one UUID are one key. Values are judged, and not pairs of types, so that a `TIMESTAMP` key which is always midnight can still be a `DATE` here.

**Tests.** `InexactValuesTest`, `RecordDecoderTest`.

**Cost.** A source stops at such a key even if no other would ever have met it, as with numbers that are all padded with zeros, nanoseconds, or UUIDs in capitals in a `TEXT`.
To know that, it would have to keep every key as it came. The table then needs another key. Rows that were merged before come back with a reset.
