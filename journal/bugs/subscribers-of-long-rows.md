# Subscribers of long rows ended a node (R3-4)

**Who found it.** An independent test of limits (model-run). Forty subscribers of a view with rows of 1.9 MB filled the heap of a node of 1 GB.

**Cause.** A read of a changelog merges its shards, and keeps one decoded row of each. Those rows were counted nowhere.

**Fix.** Each shard's scan counts the row that it has given.

**Test.** `ShardChangelogTest.aScanCountsTheLongRowThatItHasGiven`, which fails without the fix.

## They were ended for nothing (C4-5)
Another independent test of clients (model-run) saw 6 of 12 such subscribers get `53200` in mid-stream, on an idle node. A read that finds no memory is tried again for a minute, but the memory to send its row was reserved outside that patience.
It is now reserved with the read, and a row that finds none is read again. All of 40 then get their rows. **Test:** `ReadSharesTest.soIsARowThatFindsNoneToBeSentIn`, which calls the new method.
