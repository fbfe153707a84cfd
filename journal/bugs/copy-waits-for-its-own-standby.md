# A copy waited for writers that waited for the source

**How it showed.** A tester of [the fix for hidden edits](source-ahead-of-its-origin.md#a-source-that-is-the-standby-itself) made the source its origin's only synchronous standby,
and killed its node during a `LOCK` or a `TRUNCATE`. The source stayed at `waiting for the server's open transactions to end`, and the origin's writers hung for good.
With `TRUNCATE`, earlier releases hung too.

**Cause.** The next run had to copy. A copy's snapshot comes from a new slot, which waits for all open transactions. Those that had committed waited for a standby, and nothing
answered the server until the copy was done. Any other copy beside a writer hung in the same way.

**What we tried, and took out.** While a copy waited, a second stream on a temporary copy of the slot confirmed all that it heard of. That ended the hang for any source that had a slot.
But those commits returned while only the origin had them, for as long as any old transaction stayed open. A source that may not read `pg_stat_replication` would have answered even beside a real standby.
A failover could then lose what the origin had confirmed as replicated, which is worse than the hang. To confirm on the source's own slot has the same flaw, and voids the other tables' copies.

**Open.** The copy needs those transactions to end, and they need to be confirmed, before it can have their rows. The `LOCK` case came with the fix for hidden edits, which stays, as the old bug was a wrong answer.
A later tester saw the same hang before any copy, also in earlier releases: to read a table's row filter takes a lock, which a waiting `TRUNCATE` holds.
Clear `synchronous_standby_names`, or cancel the commits that wait.

**Tests.** `SynchronousOriginTest.aCopyDoesNotWaitForWritersThatWaitForTheSource` and `aNewSlotDoesNotWaitForWritersThatWaitForTheSource` are expected to fail.

**Since then** a source [refuses to be the standby](../sources-keep-a-contract.md#the-synchronous-standby), and these tests expect that.
