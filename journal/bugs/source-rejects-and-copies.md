# Unreadable records beside a PostgreSQL source's copies and truncations

**How it showed.** A tester of the connectors found two things. A row whose last change had been rejected vanished when `VACUUM FULL` had its table copied again,
though it is to stay as it was. And a source that was behind stopped at an unreadable record without committing the transaction before it, when a `TRUNCATE` followed.

**Cause.** A copy deletes all rows, and has none to write for a reject. The origin's row is then whole in the table of rejects. In the second case the catalog shows a new
file or partition, which only the stream beyond the bad record can explain, so nothing before it was known to be complete.

**Fix.** The first has [a file of its own](source-replay-loses-rows.md). For the second the stream begins again, knowing where it will stop (`StopAhead`), since a large batch cannot give up
the part of a transaction that it has taken. From that transaction on nothing is applied, and the stream is read only up to the catalog's place. If that explains the catalog, what came before is committed.
If not, the table is copied again, as it is when nothing stops the source. In that second reading a row that is too large to be received is left out beneath the driver (`ClippedMessages`).

**Tests.** In `PostgresSourceTest`, `whatCameBeforeAnUnreadableRecordIsCommittedThoughATruncationFollows` and the four after it.

**Cost.** The source says that it has stopped only when it has read its whole backlog, and what it had not committed twice. A copy that was waiting to be committed is made twice.

## What is left
A tester of the fix added a column on the origin after the unreadable row. The transactions before that row are then not committed until it can be read, or rejected. Nothing is lost, and the source says that it has stopped.

A run that begins, as the second reading does, copies a table again if the origin has gained one of its columns. A copy that replaces rows is committed only once the stream has brought the other tables
to its place, which lies beyond the row. The same holds for whatever else needs a copy, such as `VACUUM FULL`, and each new try of the source makes the copy again.

No fix was tried. One would let the stream explain a new column at the start of a run too, and copy only afterwards. That changes every restart, and a mistake there leaves wrong values.
`PostgresSourceTest.whatCameBeforeAnUnreadableRecordIsCommittedThoughANewColumnFollows` is expected to fail.
