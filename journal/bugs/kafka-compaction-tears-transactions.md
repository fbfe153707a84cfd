# Compaction tore Kafka's transactions

**How it showed.** A tester of the connectors wrote transactions that set four keys of a compacted topic, and paused the node. Reads showed some
keys of a transaction without the others, until the next commit.

**Cause.** A cut, or a reading of a topic from its beginning, ends at fixed offsets. Compaction may remove a record below those in favour of one above, and the
reader passed over the hole.

**Fix.** `Holes` notes the offsets of compacted topics that gave no record. Before a commit it fetches their batches again, as markers and aborted records leave
holes too. If records were removed, the commit waits until that partition has been read to its present stable end, and then looks again.

**Test.** `KafkaGapsIT.aTransactionThatCompactionTookARecordFromWaitsForTheOneThatReplacedIt`.

**Cost.** A compacted topic that is written in Kafka's transactions is fetched a third time. A source commits nothing for as long as
the broker compacts what it is about to read, and shows that as lag.
