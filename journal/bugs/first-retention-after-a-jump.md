# N9, K10: the first retention trusted clocks that had jumped

**Found by** an independent test (model-run).

**How it showed.** A node's clock jumped by a year. The cluster then got its first retention, of 90 days, and rows of half a minute expired.

**Cause.** The time was measured only from the first round with a retention, and was forgotten with the last.

**Fix.** Each node measures from its start. Once the clocks are a minute ahead of that, the coordinator logs the measured time, once a minute, so that it outlasts restarts. [The options](../expiry-rules.md#the-time-before-a-retention).

**What is left.** Clocks that are wrong already when all nodes start are taken at their word, if no retention is live. Nothing tells that from an outage.

**Test.** `ExpirySimulationTest.aFirstRetentionDoesNotTrustClocksThatHaveJumped`. `norOnesThatJumpedWhileAllNodesWereDown` is expected to fail.

**Cost.** A first retention needs `confirm-expiry` if a clock was rightly set forward since its node started, or the machine slept.
