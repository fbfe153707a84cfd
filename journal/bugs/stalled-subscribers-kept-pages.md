# Subscribers that stopped reading at different times ended a node (C4-1)

**Found by** an independent test of clients (model-run). With rows of 1 MB, a node of 1 GB ended at about 230 of them. `b213ac10` has it too.

**Cause.** Each was blocked in sending another page of shared rows. A page counted as memory only for the 3 s that the feed kept it, and its encodings never did.

**Fix.** A page counts, with its encodings, until its last holder closes it. Once queries hold half their memory, no more pages are shared, and each subscriber's own read is counted as before.
The tester's case ends with 452 subscribers and a living node.

**Test.** `ReadSharesTest.sharedRowsCountAsMemoryWhileASlowSubscriberHoldsThem`. It calls the new methods, so it could not run without the fix.
