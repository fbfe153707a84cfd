# A4: a read lacked an overdue write, and did not say so

**Found by** an independent test (model-run): the first read after an outage lacked transactions that were acknowledged 17 s before. A stall of any other cause gave the same: 58 such reads behind one heavy write.

**The cause.** A read was given the last published epoch, however old that was.

**The fix.** `LateReads` keeps the age of the oldest acknowledged write that is unpublished. Past 9 s, reads wait for it. Once the first of them has waited for 3 s, all are answered at once, with `01U01`, until the stall has ended.
Reads that are flushed, or that lay the log over their point as a `DELETE` does, never wait for this. Below feature level 7 there is the wait, and no warning.

It shortens no stall. So the audit and the benchmark judge such a read as if it had no warning.
A new coordinator takes all that its predecessor committed for acknowledged then, by the wall clock, so it may warn a little early.

**The tests.** `LagAfterElectionTest.theFirstReadAfterAnOutageHasTheWritesFromBeforeIt`, which was expected to fail, and `whileAWriteIsOverdueOnlyTheFirstReadWaitsAndAllSaySo`; `StandingTest.aReadThatLacksAnOverdueWriteSaysSo`.
