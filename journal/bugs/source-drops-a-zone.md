# Sources dropped the zone of a time of day

**How it showed.** A tester of the connectors followed a `TIMETZ` column into a `TIME`. `10:00+02` and `10:00-05` both became `10:00`, though a time with a zone is to become UTC.

**Cause.** The text was read as PostgreSQL reads a `TIME`, which ignores a zone. The connection's time zone does not change how a `TIMETZ` is printed.
A Kafka source converted only a `TIMESTAMP`, and not an array of them that came as text.

**Fix.** Both kinds of source read with `ValueText.parseIntoUtc`, which converts times, timestamps and their arrays. A time of day in a zone such as `Europe/Berlin` has no one offset, and is unreadable.

**Tests.** `PostgresSourceTest`, `RecordDecoderTest`.

**Cost.** Rows that a Kafka source has read stay as they are until it is reset. PostgreSQL's tables are [copied again](source-misreads-the-catalog.md) after the upgrade.
