# After lost records, a Kafka source with no table of rejects could not be got going

**How it showed.** A tester of [the fix for a reset over lost records](kafka-compacted-large-value.md#a-reset-over-lost-records) followed its advice. With the rows sent again the source
stopped as before. With the rows deleted it did too, and the table was empty.

**Cause.** Each reset met the change that leaves out a value before the rows that were sent again. The test of that advice had a table of rejects.

**Fix.** Such a change is passed over, and stops the source only at the reading's commit, if its row has been neither written nor deleted by then (`DeferredStops`). The reading lands
as one, so nobody could have seen the change. The message no longer advises deleting the rows.

**Test.** `KafkaGapsIT.aSourceWithoutRejectsGoesOnAfterALossOnceTheRowsAreSentAgain`.

**Cost.** Until the rows have been sent, each try reads the topics to their ends before it stops.
