# A PostgreSQL source committed a transaction that its origin's catalog did not show yet

**How it showed.** A tester of the connectors paused the origin's synchronous standby, and ran `TRUNCATE` on a partition and an `INSERT` in one transaction.
The old and the new rows were seen together, in state `streaming`, until 11 s after the commit had returned.

**Cause.** The server streams a transaction once its commit is on disk, but its queries see it only when the standby has answered. `GapWatch` read the old
catalog, and took that to hold up to the end of the log. So it did not look again until the log moved, which on a quiet server can take minutes.

**Fix.** The stream waits before a transaction until a snapshot of the server has it (`VisibleTransactions`). A reading of the catalog counts only for the
transactions of a snapshot from before it. One that sends nothing cannot be waited for, so a source at the end of the log looks again with each commit, at least every 5 s.

**Test.** `SynchronousOriginTest`.

**Cost.** A source that has caught up makes one more query for each transaction, or for each run of them that has come meanwhile. An idle one reads the catalog
every 5 s. While the standby stalls, the source lags, and says so.

## The other way round
With `synchronous_commit` off, queries see a transaction before it is written. A reading was placed at the end of the written log, and so before a transaction that it showed.
A new partition or column was then noted too early, and the checks for new ones were skipped. It showed as a rare failure of `OriginChangesTest`, with a row that the origin had truncated.
Such a reading now has the place of the last record that was inserted. The source takes a transaction number there, so that the server soon writes its log that far.
The test is in `OriginChangesTest`. It costs up to three times `wal_writer_delay` when a `TRUNCATE`, a partition or a column is seen ahead of the stream.

## The fix halted a source on a busy origin
A tester of the fix added a partition, or a column, under 200 inserts a second and a standby 50 ms away. The source committed nothing until the writers stopped.
A reading that waited for the stream was thrown away if a transaction before its place had not been visible to it. On such a server one always is, so each new reading went the same way.
Now the catalog is read again when the stream has reached the place, and all before it is visible. If nothing differs, the reading is judged where it was.
`SynchronousOriginTest` keeps one commit waiting at all times. It costs one more reading. A source still waits for as long as its tables' catalog changes again within each such round.

## A source that is the standby itself
**How it showed.** The first fix left this as a known issue. If `synchronous_standby_names` has `*` or `shunt`, the server may show a transaction only after the source has confirmed it, and the source confirmed only what it had committed.
To wait would hang the origin's writers for good, so it did not, and the mix lasted until its next look.

**Fix.** A transaction that waits for its standby still holds its locks, so `pg_locks` tells whether it may have edited the catalog (`HiddenEdits`). Only such a one is confirmed before it is committed. It and all after it stay pending
until the server shows it, and are then judged as any others. Meanwhile the slot no longer has them, so the source first commits a position in which all tables are to be copied again. The next commit takes that back.

**What the fix broke.** Its tester let the origin fail over, to a standby that lacked some rows, while such a transaction waited. The source copied the tables and said `streaming`, where it must stop,
and so erased the only copy of those rows. A position whose tables all awaited a copy passed for one that had never read anything, as it already did for a lone table after a rewrite.
The checks of the timeline, the slot and the last transaction now hold for any source that has ever had a whole copy (`Position.hasFollowed`). `butItStillStopsAtAServerThatHasLostItsSlot` failed before.
That in turn, as its own tester found, stopped a source whose origin had only restarted, with a slot a little older than it was left. A position that was taken from the slot has no last transaction
to compare, so that one check is left out for it (`ResumeCheckTest`).

The same tester had eight writers lock their tables, with a standby 200 ms away. Some such transaction was always awaited, and nothing landed for 30 s.
Now the stream waits before the next one that it cannot see. `oneThatMayBeAnEditDoesNotWaitForTheNext` failed before.

That tester also suspected a copy that waits for the stream while such a transaction lies just before its place. The stream went on behind the edit, and all that it
had brought was then committed as if at the copy's place, where the catalog is not checked. So a `TRUNCATE` of a partition was missed, and old and new rows were seen together. The slot was then ahead of the position, which stopped the source.
A stream that has confirmed ahead now commits where it stands. `whatComesAfterACopyThatWaitsForAHiddenEditDoesNotPassForAPartOfIt` failed before.

Waiting before each such transaction had a cost, which a tester found where the source is itself a synchronous standby: each such transaction waited for the next status message, so 30 writers that lock their tables
got 80 through in 30 s, and one waited 21 s. Now that place is sent at once (`SlotStreamTest`), which gave 210 and 6.5 s. They are still taken one at a time: before that fix it was 1,580 and 2 s.

**Tests.** `SynchronousOriginTest.aTransactionLandsWholeThoughTheSourceIsASynchronousStandby`, and those after it.

**Cost.** Only for a source that may be the standby: one query of `pg_locks` for each transaction, and up to two more commits for one that takes a strong lock on a followed table, or on any partition. If the run ends in between, or the edit needs a copy,
all its tables are copied. Such a transaction returns a moment before it is committed here. Writers wait while it copies, and [can hang](copy-waits-for-its-own-standby.md), so a source should still not be its origin's only standby.
