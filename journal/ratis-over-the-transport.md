# Ratis over our own transport

**Problem.** The [floor](suspect-starts.md) must see every vote, and Ratis's gRPC layer has no place for that. The
spikes had also shown that a wiped follower does not catch up, as the leader never lowers its match index, and had not
tried snapshots, whose transfer has a long list of fixed bugs.

**Choice.** Ratis keeps elections, the commit rule, changes of voters and the log files. Through its extension points we
supply the messages and the leader's sender (`log.raft.Replicator`), which forgets a follower's match index whenever a
call fails. A snapshot is one checksummed file; to install it, a follower closes Ratis, swaps files and opens it again,
which is the path that every restart takes. There is one port, one handshake, and one relay with which tests cut links.
The cost is that we depend on parts of Ratis that few use, and on its file format, so an upgrade needs care.

**Measured**, with three JVMs on one busy machine whose disk takes 340 MB/s. The gRPC figures are from the
[spike](spikes/replication/RESULTS.md), with a remote client and on another day, so the comparison is rough.

| Load | p50 / p99, two runs | gRPC |
|---|---|---|
| 500 entries a second of 20 bytes | 1.4 / 2.2 and 1.3 / 4.5 ms | |
| 12 MB/s | 2.0 / 6.5 and 1.6 / 25 ms | 5.1 / 14 ms at 6 MB/s |
| 60 MB/s | 2.3 / 66 and 2.0 / 41 ms | 9 / 24 ms |
| As fast as possible, 1 MB entries | 154 and 141 MB/s | 124 and 174 MB/s |

In the second run one follower was down. From about 100 MB/s the shared disk is full and one follower falls behind; it
catches up afterwards. A wiped follower caught up from a snapshot of 200 MB within 10 and 14 s, under 24 MB/s of writes.
With a budget of 256 MB the leader held 20 MB of direct memory and 23 to 110 MB of heap; a flood of tiny entries took
that to 195 MB.

**What failed.**
- A flood of 48,000 tiny entries deposed the leader: it sent nothing for 2 s, probably while it gathered one batch
  under a lock that appends take too. With batches of at most 500 entries, and Ratis's own queue made too long to
  block, five such floods deposed nobody.
- Ratis checks for a lost majority only when its leader is idle. Without our own check, a leader that was cut off under
  load still led after 45 s.
- Writing a snapshot of 200 MB delays commits. Flushing it in steps of 2 MB gave a p99 of 78 and 261 ms, against 292
  and 327 ms with one flush. The machine was too noisy to say more.

**Read in Ratis's source, not reproduced.** It can grant a vote between checking an append and writing it, so one thread
handles both. A heartbeat with no previous entry commits index 0 unchecked, so we set the commit index ourselves. It
never flushes a folder, so we do.
