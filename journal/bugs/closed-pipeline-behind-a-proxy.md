# A paused node ran the pipeline of a client that had closed behind a proxy (H2-3)

**Found by** an independent test of histories under faults (model-run). `b213ac10` has it too.

**How it showed.** A client sent 1,000 upserts to a paused node, and closed. Nine seconds later new values were acknowledged elsewhere. The node woke, and one or two rows went back.

**Cause.** Behind 32 kB of requests the node cannot see the close, so it writes and waits for a reset. It waited 20 ms, which is enough only on loopback.

**Fix.** After the process has stood still for half a second, such a connection is written to for a second before its next commit. Always waiting so long would add a second to each batch.
While a node runs, a late reset is met by the next look, 400 ms on.

**Test.** `HangUpDetectorTest`. **Cost.** That second, once for each pause and each connection with a long pipeline. A proxy that takes longer to pass a reset on is not noticed.
