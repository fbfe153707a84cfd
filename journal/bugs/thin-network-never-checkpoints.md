# D13: on a thin network a checkpoint failed for ever

**How it showed.** With 24 shards on a link of 50 Mbit/s, one large `INSERT` made every checkpoint fail with "too few copies". The replay made the same files again.

**Cause.** Each file had 10 s and 2 MB/s, though all shards' files shared the link. Every download also had its own window, so all pieces were asked for at once.

**Fix.** A leader gives up on a follower only when that has fetched nothing from it for 30 s, and for as long again as the file would take at 2 MB/s. A follower has at most 16
pieces in flight from each node for all checkpoints together, and as many for repairs. So fetching goes on steadily, and no piece waits long in a queue.

**Test.** `ThinNetworkTest`.

**Cost.** If the only follower that could make a checkpoint durable hangs, the generation ends after 30 to 60 s, and not after 10. At most 8 MB of checkpoints are in flight from one node to another.
