# K34: on a thin network, a node whose link was full was called slow

**Found by** the check of promises under faults, and an independent test of storage (both model-run).

**How it showed.** With no fault, a shuffle filled one link of a thin network. Its node was called slow, and all shards went back to a checkpoint.

**Cause.** A link counted as busy only from 10 MB/s. That floor was there because one thin link sets the pace of all, so their traffic cannot show whether they could carry more.

**Fix.** Each node tries its link with a round trip of 256 KiB (`LinkTrial`). The mark is a fifth of what the others have shown, and at least 0.5 MB/s. On an ordinary network that comes to the old floor.

**What is left.** In one run a node reported 0 kB/s on a full link, which was never explained. A network that becomes thin as a whole was at first judged by what it had shown before, until its nodes restarted. That is now forgotten after five to ten minutes (`RecentPeak`). A shorter memory would hold too few trials, as one on busy cores shows too little.

**Test.** `BusyLinkTest.norWhenAllLinksAreEquallyThin` and the case after it. `norForOne` shows what is left, and is expected to fail.

**Cost.** On a thin network, a trial each minute, and on any other one in five minutes. Nodes of `b213ac10` make none, so one thin link among them may be excused during an upgrade.
