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

## A node that had just started was called slow
**How it showed.** `WrongVouchIT` failed in CI, at loads of 100 and 290 on 32 cores: it waited 45 s for `healthy`, while the node that had just started counted as slow in its network.
The logs of the promise check have the same verdict after dozens of restarts, for 10 to 72 s.

**Causes.** Three nodes with TLS ran on three cores, beside 24 busy loops, and logged their canaries. A follower was restarted without its log twice, and was called slow both times, for 41 and 26 s.
- The canaries start before the transport does. So the first round trip waited for the rest of the node to start, and for a handshake in a cold JVM: 3.7 s. A canary that hangs counts in every sample, and it filled the window.
- A node that is slow in its network sends echoes of 64 kB, and must get under 2.5 times what the others need for 4 kB. They took 10 ms. Its own took 30 to 50, as it waited for a core in the middle of
  encrypting them. Every excess began the probation again. The arithmetic took over 100 ms on all nodes.
- The check's logs also have nodes that were slow in their processor after one pause, with the length of that pause. A pause counts for six samples of sixteen. But arithmetic that it interrupted counted it for two more,
  which made it the median. On a busy machine the arithmetic runs for much of the time.

**Fix.** `Canaries` does not time the first round trip, nor arithmetic beside a pause of over a second, which counts by itself. In `SlowNodes`, a flush or a round trip is harmless up to twice the time of the node's own arithmetic.

**Tests.** `CanariesTest`, and in `SlowNodesTest`, `aWaitForTheProcessorIsNotBlamedOnTheNetworkOrTheDisk` and `onABusyMachineASlowLinkIsFoundAndTakenBackWhenItIsWell`. None uses real time.
The same three nodes then had no verdict in three restarts, on a busier machine. `healthy` still took 47 to 58 s there, of which the node needed 32 s to start and answer. So a machine can still be too slow for the 45 s of `WrongVouchIT`.

The check's `slow` was run with seed 4411 on three cores, at loads of 101 to 152 on 32, and **broke its time bounds there with and without the fix**. No answer was wrong. Each run found its four slow nodes, and no other.
- With the fix, a read lacked a write for 10.9 s beside a capped link (P3, P49).
- A second run logged what the old rule would have said, and the new one never cleared a link that the old suspected. It had waits of 12 and 25 s. The whole machine stood still during the longer, as its wall clock jumped by over a minute.
- At 2bf98133, a writer waited 11.2 s beside a capped link (P10, P49).

**Cost.** Where the arithmetic takes 50 ms, as on a node with three threads for each core, a link is slow from 100 ms and no longer from 40. A link that is slow from a node's start is found one round trip later.
