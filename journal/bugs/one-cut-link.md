# K36: one cut link stopped a node's serving

**Found by** a list of the manual's promises (model-run).

**How it showed.** Two nodes could not reach each other. One of them lost its shards to the others, and then could not read those of the second.

**Cause.** A gateway spoke to each shard's leader, and to each holder of a load's files, only directly.

**Fix.** From feature level 5, those requests go through a third node while their own is silent (`RelayingTransport`).

**A cut link to the coordinator** still stopped a node, which heard no probe. The coordinator now also probes it through a third node, but only its gateway. It counts as down for shards and votes,
while its clients keep their pins, locks and loads. All its requests to the coordinator are relayed.

**A coordinator whose port was blocked** stopped all other nodes for good. An independent test of histories (model-run) had seen a write wait 12.2 s, which is a gateway's patience. The coordinator's own connections
worked, so Raft never deposed it. It now hands over once most nodes have called it silent for 1.5 s.

On real nodes, a round of an `INSERT`, an `UPDATE`, a `DELETE`, a `FLUSH` and a read took at most 4.2 s with the link cut, and 5.6 s with the port blocked. A `COPY` and an `apply` worked too. Each was one run.

**What is left.** A node that is under five times slower than the rest still sets their pace.

**Test.** `CutLinkTest`.

**Cost.** Two more endpoints. The third node carries that traffic twice. A dead node's locks and pins can last until a third node has failed to reach it too, at most 3 s more.
