# A copy waited for writers that waited for the source

**How it showed.** A tester of [the fix for hidden edits](bug-source-ahead-of-its-origin.md#a-source-that-is-the-standby-itself) made the source its origin's only synchronous standby,
and killed its node during a `LOCK` or a `TRUNCATE`. The source stayed at `waiting for the server's open transactions to end`, and the origin's writers hung for good.
With `TRUNCATE`, earlier releases hung too.

**Cause.** The next run had to copy. A copy's snapshot comes from a new slot, which waits for all open transactions. Those that had committed waited for a standby, and nothing
answered the server until the copy was done. Any other copy beside a writer hung in the same way.

**Fix.** If a copy has waited a second for its snapshot and locks, the setting can choose the source, and the server lacks synchronous standbys, `StandIn` streams from a temporary copy of the slot
and confirms all that it hears of. To copy a slot waits for no transaction. The source's own slot and its position are not touched, so no change is passed over, and every check of the server's history still holds.
To confirm on the source's own slot instead would have voided the copies of all other tables, and the slot could have passed the snapshot.

**Tests.** `SynchronousOriginTest.aCopyDoesNotWaitForWritersThatWaitForTheSource` and `whatIsAnsweredWhileOneTableAwaitsItsCopyStillReachesTheOthers`.

**Cost.** Any copy that waits for over a second opens one more connection, and asks once a second whether it must answer. To answer takes a third slot and a WAL sender. The commits that are so answered return
while only the origin has them. A user without `pg_read_all_stats` cannot count the real standbys, so that source answers whenever the setting can choose it.

## What is left
A source that is new or has been reset has no slot to copy, and the making of its first waits for the same writers. A physical stream needs no slot, but a line of its own in `pg_hba.conf`.
It also hangs if no third slot is free, and logs why. Clear `synchronous_standby_names`, or cancel the commits that wait. `aNewSlotDoesNotWaitForWritersThatWaitForTheSource` is expected to fail.
