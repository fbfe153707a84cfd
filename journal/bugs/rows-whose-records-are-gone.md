# N-C2, K58: reading a topic again deleted rows whose records were gone, or left them rounded

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`. K58 was known.

**How it showed.** Adding a column deleted 995 of 1,000 rows, as the compacted topic had another key than the table (N-C2). After a widening and a reset, the rows of expired records stayed rounded, and nothing showed it (K58).

**Cause.** The topic's settings were taken to tell which rows it still has.

**Fix.** Only a reset treats a compacted topic as the whole table. Otherwise `Replay` looks at the end for old rows that it has not met. One that lacks a new column, or has a value in a widened one, is unreadable:
it stops the source, or stays as it was and is listed in the rejects.

**Tests.** `KafkaSourceIT.aNewColumnDeletesNoRowThatACompactedTopicHasLost` and `wideningAColumnThatHadRoundedValuesReadsTheTopicAgainOrStopsIfItCannot`.

**Cost.** One more scan of the table. Keeping rounded rows needs a table of rejects.
