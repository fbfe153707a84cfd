# A reset forgot which rows of a Kafka source were stale

**How it showed.** A tester of [the fix for compacted values](kafka-compacted-large-value.md) reset a source that had rightly rejected a change. It then stored a row that the origin
never had, with the large value from before that change. Once the change had expired; once it had been rejected behind a hole of a `compact,delete` topic.

**Cause.** A reset dropped the marks of [stale rows](source-large-values.md), as if the new reading would reject the same records. It cannot if they are gone, and it takes a hole
behind the old position to be harmless.

**Fix.** The marks outlast a reset, and a row that the reading does not write stays stale. That alone would spoil the usual repair, which is to widen a column and reset. So the position
notes, for each partition, the first record that was rejected since the table had no stale row. If the topic is not compacted and still has those, the marks are dropped as before.

**Tests.** In `KafkaGapsIT`, `aRowStaysStaleThroughResetsIfItsRejectedChangeHasExpired` and `soItDoesIfItsChangeWasRejectedBehindAHole`.
`aResetMendsAnyNumberOfStaleRowsWhileTheirRejectedChangesAreLeft` guards the usual repair.

**Cost.** If the first of those records has expired, or the topic is `compact,delete`, or an older release has committed since, a stale row is mended only by a record that has all of it.
If there were over 500, that holds for every row that is older than the topic. The position has a new field, which older releases skip. A reset that one of those makes still drops the marks.

## An expired reject of another row

**How it showed.** The tester of this fix had one insert rejected, and let it expire. Later updates overflowed a column and were all still in the topic, yet widening it and a reset mended none of them.
With 600 of them, later changes of other rows were rejected too. `2bf98133` mended them all.

**Cause.** The position notes one offset for a partition, that of its oldest mark. A row that is never written again keeps its mark, so that offset stayed for good.

**Fix.** A rejected record is not noted if the table has no row with its key, as there is then no stale value to take. The row can only come whole, and its next rejected change is noted.

**Test.** `KafkaGapsIT.soItDoesThoughTheRejectedInsertOfAnotherRowHasExpired`.

**Cost.** A lookup for each rejected record, until one is noted for its partition. If a client inserts that row, it supplies large values after a reset, as other rows written by hand do.
Its tester measured that: 30,000 rejected inserts held up the next good record for 9 to 10 s on three cores, where they had for 1 to 2 s.

## What is left
An expired rejected change of a row that the table held still spoils the repair for all stale rows, and over 500 of them for all rows. That lasts until the table has no mark at all, even of a row that it lacks.
The changes go to the table of rejects, or stop the source, and no stale value is stored. The origin has to send the rows again, and over 500 need another reset then. `2bf98133` mended them, but could store the stale value.
`soItDoesThoughTheRejectedUpdateOfAnotherRowHasExpired` shows it. A fix needs an offset with each mark, and the one at which they filled up, which changes the stored position. That has not been tried.
