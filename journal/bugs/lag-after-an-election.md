# `lag_seconds` left out the time without a coordinator

**How it showed.** A write that had waited through a minute's outage had a lag of under a second.

**Cause.** `LagMeter` dated each write from when this coordinator first saw it.

**Fix.** The ledger's `CommitTimes` bounds a write's age by the last publication before it in the log, and a new coordinator starts from that.

**Test.** `LagAfterElectionTest`.

**Cost.** No format changes. If the cluster was idle before the write, its lag is overstated by that time, until it is published.
