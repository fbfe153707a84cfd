# A queued update was committed 450 ms after its client had closed

**Found by** `KeyedWritesTest.oneWhoseClientLeftWhileItQueuedIsNotCommittedWithTheOthers`, once, at a load of about 90. It did not repeat in 170 runs.

**Likely cause.** One look at the socket decides: a read with a timeout of 1 ms. JDK 25 first takes a lock within that time, and throws the timeout without reading if the millisecond has passed, as it has for a thread that lost its processor. We read that in the JDK's source, and did not catch it happening.

**Fix.** A look that times out is made again, so a miss takes two such accidents.

**Cost.** About 1 ms more for a commit, at most ten times a second on a connection. This came after [the measurements](../cost-of-the-fixes.md).

**Test.** `HangUpDetectorTest.oneLookThatTimesOutProvesNothing`.
