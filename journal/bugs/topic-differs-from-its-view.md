# A topic differed from its view while the sink said `streaming` (C2, C3, C9, C6)

**Found by** an independent test of sinks (model-run).

| | How it showed | Cause | Fix |
|---|---|---|---|
| C2 | With one more partition, deleted rows stayed for good | The producer chose the partition, so a tombstone missed its value | The note keeps the number of partitions, and the sink chooses by that. A copy sends a tombstone wherever a key lies astray |
| C3 | A topic that was created again stayed empty | The note was read only at a run's start | The note has the topic's id, and each commit compares it. An idle sink commits every 5 s |
| C9 | NULL and JSON's `null` overwrote each other | A key that is unique in SQL was not checked | A key with `json` or `jsonb` is always checked |
| C6 | One `\u0000` in `json` held the sink in `retrying` | It was turned into `jsonb` | It is written as it is |

**Not chosen.** Moving keys to the new partitions leaves a tombstone in one and the value in another, and a consumer may read those in either order.

Two leads of the same test are closed too. A copy now takes its version from its snapshot, so a view that stands still under an older version no longer restarts it for ever.
And an idle sink's position is at most 5 s old, where it was a minute. Neither has a test of its own.

**Test.** `SinkTopicIT`.

**Cost.** One request for metadata with each commit, a third client of Kafka, and an empty transaction every 5 s. Added partitions stay empty. A copy that begins before the live version's
first stamp checks its keys on disk. A topic that `b213ac10` has damaged needs `reset-sink`.
