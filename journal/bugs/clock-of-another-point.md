# M4, M11: views read the clock of another point

**How it showed.** A view of the trucks that have been silent for five seconds was stopped for a rebuild, and soon listed them all, at one
and the same commit point (M4). The first view with `now()` kept the time of its plan while it was held, and for its first live reads (M11).

**Cause.** A freeze had images of the stores that its views read, but not of the clock's, which a read adds by itself. And only the live
version's table of ticks was written to.

**Fix.** The clock's store gets an image too, in a rebuild and when views are set aside, and a stopped view takes its time from that.
If the freeze has none, the read is refused as catching up. The ledger takes ticks for the table of a running migration, and the
coordinator writes them from the migration's beginning.

**Tests.** `StoppedClockTest`, `LedgerTest.aViewThatIsSetAsideKeepsAnImageOfTheClock`, `ClockIT.theFirstClockTicksWhileItIsHeld`.

**Cost.** Both change what the ledger derives, so they wait for feature level 2, but for a rebuild's image, which is part of its plan.
At level 1 a view that uses the time on read is refused while it is set aside. And no ledger may take the early ticks there, as those of 40f579d
would not. So a hold or backfill that brings the first clock is refused before it starts (`FirstClock`, `SemanticsTest`).

## A first clock that the old release admitted
It cannot tick before its swap at level 1: a voter of 40f579d refuses those writes, and the ledgers would part. So its views are
[withheld](state-under-other-semantics.md#a-wrong-view-with-no-store-of-its-own-was-served) until an epoch holds a tick (`FirstTick`): in the schema `held` until
`upgrade --finish`, and for a moment after the swap. The same goes for the cluster's own rebuild of a view that newly needs the clock.
A coordinator that takes over just after such a swap waits for a tick of its own.

**Test.** `SemanticsTest.aFirstClockThatAnotherReleaseAdmittedIsNotReadUntilItHasTicked`.
