# Healthy nodes were called slow at the full rate

**How it showed.** The referee, on `parcels` with 20M rows and five nodes on 32 cores, saw ten such verdicts in twelve minutes. Four cost a generation, and
one led to the next, as the shards of a node that was called slow went to the others.

**Cause.** Six verdicts named the processor. Two came within two seconds of a logged pause of the garbage collector, of 1.9 and 2.7 s, and the other four in minutes in which the collector
took up to a quarter of a node's time. A canary counts a pause once for each tick that it covers, so a node that was stopped for half of four seconds had the pause as its median.
That is a node which is twice as slow at most, and only because of the work that was then moved.

**Fix.** `Canaries` leaves the collector's pauses out of the median. They count only if three samples in four show them, so a node that does little but collect still loses its work.

**Test.** `OneNodeSlowTest.garbageCollectionMakesANodeSlowOnlyIfItLeavesLittleTime`.

**Cost.** A node that collects for between half and three quarters of its time keeps its shards, and sets the pace.

**Left as it is.** The other four verdicts named the network. Those that were traced were of nodes that had no shard to lead, and were catching up. That is what makes such a node
fetch in small pieces, and it costs no generation. A coordinator whose collector stops it for over 1.5 s still loses its term.
