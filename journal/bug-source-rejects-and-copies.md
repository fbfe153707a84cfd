# Unreadable records beside a PostgreSQL source's copies and truncations

**How it showed.** A tester of the connectors found two things. A row whose last change had been rejected vanished when `VACUUM FULL` had its table copied again,
though it is to stay as it was. And a source that was behind stopped at an unreadable record without committing the transaction before it, when a `TRUNCATE` followed.

**Cause.** A copy deletes all rows, and has none to write for a reject. The origin's row is then whole in the table of rejects. In the second case the catalog shows a new
file or partition, which only the stream beyond the bad record can explain, so nothing before it was known to be complete.

**Fix.** The first has [a file of its own](bug-source-replay-loses-rows.md). For the second the stream begins again, knowing where it will stop (`StopAhead`), since a large batch cannot give up
the part of a transaction that it has taken. From that transaction on nothing is applied, and the stream is read only up to the catalog's place. If that explains the catalog, what came before is committed.
If not, the table is copied again, as it is when nothing stops the source. In that second reading a row that is too large to be received is left out beneath the driver (`ClippedMessages`).

**Tests.** In `PostgresSourceTest`, `whatCameBeforeAnUnreadableRecordIsCommittedThoughATruncationFollows` and the four after it.

**Cost.** The source says that it has stopped only when it has read its whole backlog, and what it had not committed twice. A copy that was waiting to be committed is made twice.
