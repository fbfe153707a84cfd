# A prepared top five gave the wrong five (V2)

**Found by** an independent test of views and queries (model-run).

**How it showed.** `... WHERE customer IN ($1, ..., $100) ORDER BY id DESC LIMIT 5` over a join view was right for 100 different customers. Its next run,
with 30, gave some of the oldest orders.

**Cause.** With over 64 values a shard scans its facts in key order, and the kept plan said that they come sorted. With fewer it follows the
referrers, in no useful order, and still took its first five.

**Fix.** The shard decides: it skips the sort only if it does read a range of keys (`ShardQuery.open`).

**Test.** `RandomAccessPathsTest` runs each prepared statement with lists of 2, 30 and 100 different values. It fails with only this fix taken out.

**Cost.** None where the answer was right.
