# K36: one cut link stopped a node's serving

**Found by** a list of the manual's promises (model-run).

**How it showed.** Two nodes could not reach each other. One of them lost its shards to the others, and then could not read those of the second.

**Cause.** A gateway spoke to each shard's leader, and to each holder of a load's files, only directly.

**Fix.** From feature level 5, those requests go through a third node while their own is silent (`RelayingTransport`).

**What is left.** A node whose link to the coordinator is cut hears no probe, and so serves nothing. To relay probes would make it count as up, for the voters' placement too.
A node that is under five times slower than the rest still sets their pace.

**Test.** `CutLinkTest`.

**Cost.** One more endpoint. The third node carries that traffic twice.
