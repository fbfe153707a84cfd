# A stopping node left while transactions still read its shards

**Who found it.** CI, which refused `8c36e1e0`: `RollingRestartIT` failed with "it is slow or silent, and its shards have moved". It had failed so [once before](late-first-reports.md), and that fix had been a guess.

**How it showed.** The test's steps, in a loop on two clusters that shared two cores, failed once in 54 stops. The node's last line was "no other node can take its shards", 0.9 s after a generation had started on the two others.

**Likely cause.** A probe read the ledger's latest epoch, and then asked whether the node may stop. If the new generation published in between, the node was let go while it still had the probe's latest epoch. It took that to mean that nobody had its shards.
The verdict is now taken first. This race has no test in the build, as the simulation has one thread.

**A first guess** was a real bug, but not all: with the fixes below, the loop failed in the same way once in 57 stops. The coordinator let a node go as soon as the leaders that it would choose at that moment included it. A stopping node ranked with one that is slow, or merely suspected of it, as a coordinator that has just begun often is.
One probe with that verdict ended the process. A call to a process that has ended waits for a connection, so the error can blame slowness.

Reading the code showed two more ways to the same error:
- A node left after 3 s without a probe. On busy cores a new coordinator can need that long.
- A snapshot's 2 s of patience counted all its waits. In the loop, a cold node's first query took up to 1.7 s, which left almost none for later.

**Fix.** A node leaves at once only if some shard has no replica that is up and staying. It is chosen as a leader after all others. It waits for a coordinator while most nodes are up, within its 20 s.
Only scans that begin on a relieved node share their patience.

**Cost.** A stop can take 20 s where it took none: when the only other replica is still copying, or its disk fails.

**Tests.** `RollingRestartTest.aNodeHandsOverEvenIfOnlyALimpingOneCanTakeItsShards` and `aNodeWaitsForANewCoordinatorThatIsSlowToBegin` fail without the fix. `ShardRepliesTest.aLongScanWhileAllWasWellUsesNoPatience` calls the new method, so it could not run without it.
