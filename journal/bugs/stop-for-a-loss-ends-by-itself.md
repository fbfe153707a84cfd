# N-C4, N-C7: a stop for lost changes ended by itself

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`.

**How it showed.** A broker was restored from a backup, and the source stopped. Once the topic had grown past the position, the source went on, without ten records. Raising `delete.retention.ms` lifted the stop
for a lost tombstone in the same way (N-C4). A table that was dropped in PostgreSQL stopped its source, until an empty one of that name replaced the only copy (N-C7).

**Cause.** Each try judged anew, by evidence that had changed. PostgreSQL's gap was saved, but counted only for the same OID, and not at all if the table went during an outage.

**Fix.** `Halt.untilReset` is saved in the source's record, and holds until a reset, or until the source no longer follows that table. Offsets out of range, lost tombstones and dropped tables use it. A saved gap counts whatever the OID.

**Tests.** `OnlyCopyTest.aDroppedTableIsNotReplacedByOneThatIsCreatedAfterTheStop`; the test of compacted deletions in `KafkaSourceIT`.

**Cost.** One optional field in a source's JSON. A coordinator of `b213ac10` ignores it.

**The rest.** A topic could also go back and grow past the position before the source had looked. The position now has a fingerprint of each partition's last record, which is read again at each start and after any silence of the brokers.
That costs a consumer and a fetch. A source with a `connector` [compares its rows](../looking-at-the-origin.md) instead. `TopicHistoryIT.aTopicThatHasGoneBackStopsTheSourceThoughItHasGrownPastThePosition` shows it.
