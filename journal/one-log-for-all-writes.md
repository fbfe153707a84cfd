# One log orders all writes and all decisions

**Problem.** A transaction may write to any tables and shards. It must appear whole, in one order with every swap, and be
there again after a failover. The target is 60,000 changes a second.

**Options.**

| | For | Against |
|---|---|---|
| One Raft group for everything | A commit point is a position. A transaction is atomic because it is one entry. Views are a function of the log, so recovery is a replay | One leader's disk and network bound all writes |
| A group for each node or shard, as in CockroachDB | Writes scale with the nodes | Two-phase commit and a clock for a common point. [Forty groups](one-log-and-no-shard-groups.md) took 3 cores while idle |
| Kafka for writes, and a small log for decisions | Operators know it | A second system to run, and two orders to reconcile at each swap |

**Measured** in [the spike](replication-library.md): one Ratis group flushed 124-174 MB/s and failed over in 2-2.5 s, and
Kafka gave 43-66 MB/s and 3-4.8 s. Two-phase commit was not built.

**Choice.** One group. At a guess of 100 bytes a change the target is 6 MB/s, a twentieth of what the group carried. Five machines
have since held 400,000 changes a second for a minute.

**Price.** Adding nodes does not raise the rate that the log can take. Bulk loads met that first, and
[now travel as files](loads-as-files.md) that one entry commits. When the leader fails, every writer waits for the election.
