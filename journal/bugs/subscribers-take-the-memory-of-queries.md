# Subscribers took all of a node's memory for queries (C4, C5)

**Found by** an independent test of subscriptions (model-run).

**How it showed.** After 153 subscribers had paused in a snapshot, reads by key failed with `53200` (C4). A large position ended half of 400 prompt subscribers with that error (C5).

**Cause.** Each open read holds about 0.6 MB for each node, and nothing bounded their number.

**Fix.** Snapshots and reads of changes each have a `ReadShare`, and wait beyond it. While others wait, a read of changes gives way after its turn, and goes on later from its bookmark.
A snapshot cannot go on later, so it gives way only after 10 s without a fetch. A read that finds no memory all the same is tried again for a minute.

**Test.** `ReadSharesTest`.

**Cost.** A crowd reads in turns. Snapshots that are read slowly but steadily keep further snapshots on that node waiting.
