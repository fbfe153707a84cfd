# A request acts only under a lease

**Problem.** A request that its client had given up could still be carried out, over later ones ([the bugs](bugs/given-up-requests-landed-later.md)). It can be held up in four places:

| Where | Example |
|---|---|
| In the socket from the client | The node is paused, and the client times out and closes |
| In the gateway, between tries | A `COPY` waits two minutes behind another |
| On the way to the coordinator | The kernel of a node that was cut off delivers it when the network is back |
| In the coordinator | It waits for a lock or for room, or the coordinator is paused |

**Options.** Only the last was built.

| Option | |
|---|---|
| Look at the client's socket before each try | Covers the first two places. Kept, as a part of the last |
| Each request names the revision that it follows, as `apply` does | Right for users, and used there too. For rows it would make blind writes conflict, and cost each a round trip. And a node that wakes would ask for a fresh revision |
| Number a gateway's connections, and refuse the older | Nothing tells the coordinator of a newer one while the node is cut off |
| Tell the coordinator that the client has gone | That message is cut off too. Kept, to end a lease sooner |
| A lease, on the coordinator's own clock | Chosen |

**Design.** Probes carry the coordinator's monotonic clock. For each try, a gateway works out the time one second ahead on that clock, then checks that its client is there,
and then sends. A pause at any point between those uses the lease up. While it waits it renews the lease four times a second, or revokes it once the client has gone.
The coordinator checks it as it puts a write into a log entry, or begins a command. From there Raft orders it before every later request, or drops it.

A gateway reports `40003` only after the leases of its unanswered tries have lapsed. So **whatever a client sends after an error comes after that request, or the request never happens.**
This rests on two clocks' rates agreeing to 1%, and never on the time of day. A try that lapses while its client waits is repeated with twice the lease, up to 8 s, so a slow network only delays it.

**What no design can do.** A client that gives up by its own timeout says so only by closing its socket. Take two runs that are alike until the node last hears from that client.
In one the client still waits, and in the other it has given up and its FIN is delayed or lost. The node cannot tell them apart, and must commit in the first, so it commits in the second too.
The protocol has no deadline, and no message that a waiting client must answer. And the coordinator learns of a FIN a network delay after the gateway at best, while the client's next write can reach it sooner by another node.
So a window stays: about 0.35 s from when the FIN reaches the node, or the rest of the lease if that node is cut off or paused just then.
A client that needs none must wait for the answer or the error, or write conditionally, as in `WHERE version = 3`.

**Cost.** A look at the socket takes 1 ms, as Java has no read without a wait; it is repeated at most each 100 ms for a connection. A waiting write sends four small messages a second.
An error after an unanswered try can come up to a second later. A client that sends a write and closes without reading the answer, which PostgreSQL would carry out, usually has it dropped.
Leases need feature level 5; below it only the socket is checked. Nothing new enters the log.

**Measured.** On three real nodes, a paused follower or coordinator was sent an `INSERT`, its client closed, and a newer value was acknowledged elsewhere. `b213ac10` overwrote that in both cases, and this does not.
Then 1,500 inserts in turn took 13.5 ms each, against 9.9 ms. That is one run of each, on three cores of a busy machine and with other changes in the build, so the cost is not known yet.
