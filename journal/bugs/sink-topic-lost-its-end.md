# S3-6: a sink went on over a topic that had lost its last records

**Found by** an independent test of sinks (model-run).

**How it showed.** A broker was put back to a backup, or only the topic's partition was. The topic kept a deleted row and lacked another, under `streaming` with no lag.

**Cause.** The note is kept apart from the records, and nothing tied the two together after their commit. An idle sink even wrote its newer note over the restored one.

**Fix.** The note has the partitions' ends. Each commit and each start holds those against the brokers', and a sink that finds one lower gives up its mark and compares the topic with its view.

**Cost.** One more request for each commit.

**Left.** A loss is hidden if others have written as many records since, while the sink was away. A sink's topic must have no other writer.

**Test.** `SinkTopicIT.aTopicThatHasLostItsLastRecordsGetsThemAgain`.
