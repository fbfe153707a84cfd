# A Kafka source passed over a gap when a table was put back

**How it showed.** A tester of the connectors took a table out of a source, let a deletion and an update expire, and put it back. The
old rows stayed for good, and the source said `streaming`.

**Cause.** A source keeps positions only for the tables that it has, and read a topic without one from what was left of it, over whatever rows there were.

**Fix.** It stops at a table that holds rows and has no position, as a PostgreSQL source does. Keeping the position would have mended only this case, and
not a source that is renamed or a table that is given another topic.

**Test.** `KafkaGapsIT.aTableThatIsPutBackIsNotFollowedOverAGap`.

**Cost.** A table that is loaded first and followed later needs `shunt reset-source`, which keeps its rows unless the topic keeps every key.
One without a key must be loaded after the source has begun.
