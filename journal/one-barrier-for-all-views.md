# All views advance together, one epoch at a time

**Problem.** A read may name any views, and must see them all at one committed point. A swap must replace hundreds of
definitions at one point too.

**Options**, weighed by reasoning. Only the first was built.

1. **One barrier.** The log is cut into epochs. All shards compute an epoch for all views, and one log record publishes it.
2. **A frontier for each view**, as in Materialize. A slow view holds back only those below it. But a read of several views
   needs a point that all of them have reached and still keep, so every store keeps history back to the slowest view. And
   views here share stores, so most of Larkspur's 240 would be tied together anyway: 180 of them lie below `lane_daily`.
3. **No common point**, as in Noria. This breaks the first promise.

**Choice.** The first. A checkpoint, a failover, a backup and a swap are then each one point, with no algorithm of their own.
The barrier itself is cheap: [an idle epoch](engine-exchange.md) took 0.8 ms of CPU on 5 nodes and 2.4 ms on 40. It also
batches by itself, since epochs grow when the shards fall behind, and [each write then costs less](write-amplification.md).

**Price, which we underrated.** Whatever is slow in an epoch delays every view. We measured that only on Larkspur, where
[the worst write to one row](hot-rows.md) takes 263 ms. At `165e749` it showed elsewhere:

| Cause | Worst lag of all views |
|---|--:|
| Building a second copy of most of `parcels`, at 20M rows | 19.2 s |
| One of five nodes with its disk held to 3 MiB/s | 22.3 s |

An epoch also waits for its slowest shard at each level, which [took twice the mean shard's time](cost-of-live-writes.md).
We keep the barrier, and take such work out of it: backfills run in the background, overwhelmed views are
[set aside](setting-views-aside.md), and a [slow node](../docs/slow-nodes.md) loses its leaders.
