# Requests that had been given up landed on later ones (K2, A4)

**Found by** independent tests of the known bugs and of histories under faults (model-run).

**How it showed.** A `COPY` that waited behind another overwrote an `INSERT` that was acknowledged 5 s after its client had gone. A `GRANT` that had failed with `40003` on a cut-off node
undid a later `REVOKE` when the network came back. A node that woke after 30 s ran the statements of clients that had long closed.

**Cause.** A gateway went on sending without looking at its client, and the coordinator carried out whatever reached it, however late.

**Fix.** Every commit, and every command that can change something, goes [under a lease](../leases-on-requests.md) that lasts only while its client waits. That file has the costs, and the window that must stay.

**Tests.** `GivenUpRequestsTest` for the gateway, `LateRequestsTest` for the coordinator, and `GoneClientsTest` for the socket.

**What the first fix missed.** An independent test of it (model-run) queued 160 updates of one row on a node that was then paused. One whose client had closed was committed with the others,
as its client was looked at before the wait. It is now looked at after the row has been read. `KeyedWritesTest` has the case.
