# A Kafka source was called fresh behind an open transaction

**How it showed.** A tester of the connectors left a transaction open, and committed records behind it. After 20 s the table had none of them, and
its views were `fresh` with a lag of under a second.

**Cause.** The lag was measured against the consumer's ends, which stop at the first open transaction.

**Fix.** It is measured against the partitions' true ends. Records that the `Scout` knows to be of open transactions do not count, so a long transaction that
holds nothing up is no lag.

**Test.** `KafkaGapsIT.whatIsCommittedBehindAnOpenTransactionCountsAsLagAndItsOwnRecordsDoNot`.

**Cost.** One more request a second for a source that has met no transaction. Aborted records behind an open transaction count as lag too.

## The fix stopped a source over another topic
A tester of the fix left a transaction open for longer than another topic's `delete.retention.ms`. The source was now that far behind, and took that topic's next marker for a
removed deletion. It now stops only if the batches show that compaction has been there, which costs a second fetch while it is that far behind.
`KafkaGapsIT.aMarkerIsNotTakenForADeletionWhileAnotherTopicIsHeldUp`.
