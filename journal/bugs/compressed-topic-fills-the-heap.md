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

**Left.** One record must fit in the heap, as the consumer inflates it before anything can look at it. Producers send at most 1 MB in a record unless they are set to send more.
