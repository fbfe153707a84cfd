# A large `COPY` overwrote later writes

**How it showed.** A client hung up 3 s after sending 310,000 costly rows. Seven seconds later an `INSERT` of one of its keys was acknowledged, and when the load ended the row had the `COPY`'s value.
The same followed `40003`.

**Cause.** [A blind load gave way](writes-behind-a-load.md#a-blind-load-gives-way): it counted as committed at its end, as its client had not been answered yet. But a client that has gone, or has had
an error, no longer waits. It goes on to write, and expects to win.

**Options.** Only the last was built.

| Option | |
|---|---|
| The gateway logs that the client has gone | It may have died with its client, or be cut off: those are the causes of `40003` |
| The gateway holds a lease on giving way | A client that times out, or whose machine dies, says nothing, so the lease goes on. `40003` would have to wait for the lease to end, also under a new coordinator |
| Roll the load back | It is committed, and partly in the live stores |
| Let the write show at once, and win | Readers see it before the load, and the result has it after |
| Lock its rows, like those of every other load | Chosen. It is PostgreSQL's rule, it is in the ledger and so outlives a failover, and it deletes code: the second pass over the load's files, and its SHA-256 of each key |

**Cost.** A write of a key that a large `COPY` also writes waits for its end again, which can take over 10 s, and gets `40001` after two minutes. Writers of other keys do not wait.
What such a write gained before was an early acknowledgement of a value that was then thrown away.

**What is left.** A load takes its locks when it commits. One that waits for its turn behind another has none yet, and its node does not notice a broken connection meanwhile.
So it can still commit up to two minutes after its client has gone, as any write with an unknown outcome can for a shorter time. [Leases](../leases-on-requests.md) have since ended that.

**Tests.** `CostlyLoadTest.aCopyOverwritesNoLaterWriteThoughANodeCrashes`, the storm of copies in `RandomFaultsTest`, whose model again applies each at its commit, and
`LargeTransactionIT.aLargeCopyWhoseClientHasGoneOverwritesNoLaterWrite`.
