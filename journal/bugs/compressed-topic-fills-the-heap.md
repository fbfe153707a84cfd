# I15: a compressed topic killed one coordinator after another

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A `json` topic had 6,000 records of 100 kB, compressed with `zstd`. A coordinator of 1 GB died of `OutOfMemoryError`, and so did the next.

**Cause.** A poll could return 10,000 records. The limit of 8 MB on a fetch counts compressed bytes. The fill of a column polled in the same way, and a source
with a `connector` kept 500 records for each partition, and up to 10,000 whole records of insertions until their keys had been checked.

**Fix.** Kafka's consumer inflates only the records that a poll returns. `Polls` asks for 16 at a time until it has 4 MB, and all three readers use it. The partitions
of a Debezium source share 16 MB. An insertion that waits for its check keeps only its key and its place.
Sixteen records of 20 MB still ended a node, so `MeteredDeserializer` now ends a poll at 4 MB too.

**Test.** `CompressedTopicIT`.

**Cost.** More calls of `poll`; the rate was not measured. `max.poll.records` in a `properties-file` is ignored.

**One record** that inflated to more than the heap still ended each coordinator, as the consumer allocates it before anything can look at it. `InflationLimit` now has Kafka's own batches refuse one of over
a 16th of the heap, by its stated length. The source commits what came before and stops. `aRecordThatInflatesToTooMuchStopsTheSourceAndNoNode` shows it.

| Option | Why not, or why |
|---|---|
| Catch the `OutOfMemoryError` | Any thread may get it, and a node exits at the first |
| Screen the batches with a second fetch | The consumer cannot be told where to stop, so it may fetch a record that came after the screening |
| Write our own consumer | We would have to redo leaders, epochs and aborted transactions |
| **Wrap the batches that the consumer's connection receives** | It costs no fetch and no second inflating. It sets a private field of Kafka's client, so every test of Kafka fails if a new version moves that |
