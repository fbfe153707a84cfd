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
That is a pause like any other, and breaks no promise by itself: it costs an election, and in the run that had five of them no view lagged by 10 s.

## A node was called slow for the death of two others (P3, P10)
**How it showed.** In the scenario `storm`, nodes 1 and 2 of five were killed. Node 0 became the coordinator, called itself slow in its network, and handed the lead over.
That cost another election, and the next generation ran on two nodes. Views lagged by 17.8 s.

**Cause.** A node times a round trip to the next two by number. A call to a dead node hangs until that counts as silent, after seconds, and a canary that hangs counts as slow.

**Fix.** A round trip that has had no answer for one tick is tried with all other nodes, and the next goes to those that owe no answer (`Echoes`).

**Test.** `OneNodeSlowTest.aNodeIsNotSlowBecauseThePeersThatItTimesHaveStopped`.

The scenario `slow` held with both fixes, and its four verdicts were those of its four faults. Neither `storm` nor the referee was run again.

**Cost.** A node whose own link is slow has up to one more empty message under way to each peer.
