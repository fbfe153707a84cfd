# K15, A13: a read that had begun stayed on a slow node

**How it showed.** A read of 1.4 s on a healthy node took 24 s, though the slow follower had lost its shards after 5 s.

**Cause.** `RemoteScan` waited for its pages whatever became of their node.

**Fix.** The coordinator's heartbeat names the slow nodes that no longer lead any shard. A read that waits for one fails with `40001`, as for a dead node.

At first it left out nodes that count as down. In the scenario `slow` the coordinator lost a follower on a clogged link after 3.3 s, while another node still heard
a trickle from it, and its reads and `DELETE`s waited 13 to 16 s. The heartbeat now names those too.

**Tests.** `RemoteScanTest`, and `OneNodeSlowTest.readersAreAlsoToldToLeaveANodeThatCountsAsDown`.

**Cost.** A long read or a backup that meets a slow node must be run again. The heartbeat has a new field, from feature level 2.
