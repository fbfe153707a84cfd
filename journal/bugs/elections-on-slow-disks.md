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
