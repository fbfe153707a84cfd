# Open: unreadable records beside a PostgreSQL source's copies and truncations

**How it showed.** A tester of the connectors found two things. A row whose last change had been rejected vanished when `VACUUM FULL` had its table copied again,
though it is to stay as it was. And a source that was behind stopped at an unreadable record without committing the transaction before it, when a `TRUNCATE` followed.

**Cause.** A copy deletes all rows, and has none to write for a reject. The origin's row is then whole in the table of rejects. In the second case the catalog shows a new
file, which only the stream beyond the bad record can explain, so nothing before it is known to be complete. It lands once the record can be read.

**Not fixed, and no fix was tried.** A row that a copy keeps must be noted as stale. Only 500 such rows are, and a copy is what clears that list, so a table with more would be
copied again for every update that leaves out a large value. The second needs the stream to be read on, without being applied, up to the catalog's place.

**Tests.** Two in `PostgresSourceTest` are expected to fail.
