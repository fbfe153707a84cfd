# A reset forgot which rows of a Kafka source were stale

**How it showed.** A tester of [the fix for compacted values](bug-kafka-compacted-large-value.md) reset a source that had rightly rejected a change. It then stored a row that the origin
never had, with the large value from before that change. Once the change had expired; once it had been rejected behind a hole of a `compact,delete` topic.

**Cause.** A reset dropped the marks of [stale rows](bug-source-large-values.md), as if the new reading would reject the same records. It cannot if they are gone, and it takes a hole
behind the old position to be harmless.

**Fix.** The marks outlast a reset, and a row that the reading does not write stays stale. That alone would spoil the usual repair, which is to widen a column and reset. So the position
notes, for each partition, the first record that was rejected since the table had no stale row. If the topic is not compacted and still has those, the marks are dropped as before.

**Tests.** In `KafkaGapsIT`, `aRowStaysStaleThroughResetsIfItsRejectedChangeHasExpired` and `soItDoesIfItsChangeWasRejectedBehindAHole`.
`aResetMendsAnyNumberOfStaleRowsWhileTheirRejectedChangesAreLeft` guards the usual repair.

**Cost.** If the first of those records has expired, or the topic is `compact,delete`, or an older release has committed since, a stale row is mended only by a record that has all of it.
If there were over 500, that holds for every row that is older than the topic. The position has a new field, which older releases skip. A reset that one of those makes still drops the marks.
