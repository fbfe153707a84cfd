# No election ended while the disks were slow

**How it showed.** Once, on a crowded machine, a read in `RebuildIT` found no coordinator for 12 s after a kill. The nodes' logs were not kept.
Five runs beside busy loops did not repeat that. Adding 350 ms to every flush of three nodes gave the same message: 22 elections in a row timed out,
until the run was ended after 36 s. That this is what the test met is likely, and not proven.

**Cause.** Ratis gives a vote 1 to 1.5 s, and then starts the next term. Five flushes had to fit in that time, one after another:
the voter's of its vote and two folders, and then the candidate's of its two folders.

**Fix.** The candidate flushes while it awaits the reply, and still counts no vote before its own is durable (`RatisRpcTest`).
With 350 ms a flush, the first read now comes 5.2 and 5.6 s after the kill. The voter's three flushes remain, so the limit has moved from 300 to 500 ms a flush.
A longer timeout would move it further, and slow every failover.

**Wrong guesses.** The shared question for the frontier, and the wait for first reports. The message is that of a read that never had anyone to ask,
and both come into play only after a coordinator has been elected.

## K20: the limit of 500 ms a flush
**Found by** the work above, which left it.

**Cause.** Two timeouts. The candidate gave up before a voter had flushed, and a voter that had voted stood itself 1 to 1.5 s later, while its vote was still on its way.

**Fix.** `VoteRequests`. A pre-vote needs no disk, so it shows who is alive. The candidate waits up to 15 s for the votes of those, and 0.2 s for the others.
A voter asks the candidate that it has voted for before it stands, and that objects while it counts. A follower still misses its leader after 1 to 1.5 s.

To double the timeout after each failed election was reasoned and not built: it wastes two or three rounds of 4 s, and slows the election after a split vote on fast disks.

**Test.** `SlowVotesTest`. On three processes with a second added to every flush, the first write came 11.7 s after a kill of the coordinator. `b213ac10` had no coordinator after 73 s. Each was run once.

**Cost.** Ratis has no setting for this, so `ElectionTimeouts` sets one of its private flags. A candidate that dies just after a vote costs its voters 0.5 s more.
Beside `b213ac10`, whose nodes ignore the objection, the old limit may stay.
