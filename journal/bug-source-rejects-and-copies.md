# Open: unreadable records beside a PostgreSQL source's copies and truncations

**How it showed.** A tester of the connectors found two things. A row whose last change had been rejected vanished when `VACUUM FULL` had its table copied again,
though it is to stay as it was. And a source that was behind stopped at an unreadable record without committing the transaction before it, when a `TRUNCATE` followed.

**Cause.** A copy deletes all rows, and has none to write for a reject. The origin's row is then whole in the table of rejects. In the second case the catalog shows a new
file, which only the stream beyond the bad record can explain, so nothing before it is known to be complete. It lands once the record can be read.

**The first is [fixed](bug-source-replay-loses-rows.md). No fix was tried for the second,** which needs the stream to be read on, without being applied, up to the catalog's place.

**Tests.** Two in `PostgresSourceTest`, of which the second is expected to fail.
