# One connection, with a lane for each endpoint

**Problem.** Checkpoint files of many megabytes share the network with votes, commits and pings. On one plain stream a
small message waits for everything before it, and a busy peer looks dead.

**Options**, compared by reasoning. A second connection for bulk doubles the 1,560 sockets of 40 nodes and makes each
caller choose. One stream in strict order is simplest, but the log's commits would wait behind checkpoints. We chose
one connection on which endpoints take turns in frames of 60 KB. The price is that order holds only within an endpoint.

Any bytes count as a sign of life, and a node answers bytes rather than pings, so a ping that is queued behind data does
no harm. Silence is counted in ticks of the network thread, which do not catch up after a pause, so a node that was
itself frozen accuses nobody.

**Measured**, with 40 transports in one JVM on a busy machine, once: 0.26 cores when idle; 3.6 cores for 50,000 messages
a second between random pairs, which leaves nothing to batch, the sender's loop included. While 64 MB messages flowed at
746 MB/s, small calls on the same connection took 8 ms at the median and 249 ms at worst, and no connection broke.

**Limit.** Queued bytes are bounded for each connection (130 MB or an eighth of the heap), and [for the node](bugs/stalled-peers-fill-the-heap.md). A
connection that passes a bound is broken, as dropping one message would leave a hole in its lane.
