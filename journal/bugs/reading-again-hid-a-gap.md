# B4, B5: reading a topic again hid a tombstone that compaction had taken

**Found by** an independent test (model-run).

**How it showed.** A source was away for longer than `delete.retention.ms`, and came back with a new or a widened column. It streamed with a row that had been deleted, where it should have stopped. With the widened column it first said `copying` for ever.

**Cause.** The reading judged the topic's holes by when it had begun itself, though it deletes no row that does not come again. A stop during a fill of rounded values was taken for the fill's, even a loss.
The second reader then waited behind the first one's marks in `LagClock`, which nothing could reach.

**Fix.** Such a reading judges all after the old position as the stream would. A loss is never retried, and the second reader gets new clocks.

**Tests.** `EditedTopicIT.readingItAgainDoesNotPassOverATombstoneThatCompactionTookUnread`, `SinkTest.aReaderThatHasGivenUpItsFillsDoesNotKeepTheNextFromBeingCurrent`.

**Cost.** None.
