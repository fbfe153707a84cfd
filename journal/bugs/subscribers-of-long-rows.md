# Subscribers of long rows ended a node (R3-4)

**Who found it.** An independent test of limits (model-run). Forty subscribers of a view with rows of 1.9 MB filled the heap of a node of 1 GB.

**Cause.** A read of a changelog merges its shards, and keeps one decoded row of each. Those rows were counted nowhere.

**Fix.** Each shard's scan counts the row that it has given. **What is left:** reads are admitted before their rows' length is known, so in the tester's case 36 of the 40 get `53200`, and do not wait their turn.

**Test.** `ShardChangelogTest.aScanCountsTheLongRowThatItHasGiven`, which fails without the fix.
