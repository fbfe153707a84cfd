# A migration is a change of dataflow, and replay uses only the newest

*Still the design, but a backfill no longer has a cursor: a checkpoint holds it attached, or it starts again.*

**Problem.** After a failover the shards return to a checkpoint and replay the log, which may hold the start, swap or
cancellation of migrations. The starting design split the replay at each of these, and gave each step a compensation.

**Options** (reasoned; only the second was built).

1. Steps as commands to the shards: create, scan, swap, drop. Each needs to be idempotent, ordered against epochs, and
   undone; and recovery has to repeat them at the right points.
2. The journal only says which dataflow is in force, and a shard makes itself match the one that it is handed.

**Why the second is safe.** Any store in the newest dataflow is complete in the recorded checkpoint, or has its cursor
there, or is absent and so starts empty with its cursor at the start. The one bad case, a finished fill that the
checkpoint does not hold, is ruled out by the ledger: a swap is void until a checkpoint with all fills finished has been
recorded. Replay publishes nothing before it has passed the old frontier, so nobody needs the versions in between.

**Consequences.** The only compensation is to put the live dataflow back in force. A late clean-up message cannot destroy
live state, because there are no clean-up messages. Epochs need no seals in the log, only publications. The price is one
forced checkpoint in the time to live of every change that fills.
