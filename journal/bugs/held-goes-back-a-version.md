# D16: a read of `held` that raced with `promote` got the old definition

**How it showed.** In the simulation, with two holds. One ended between a read's frontier and its layout, and its view in `held` had the rows of the version before.

**Cause.** `Layouts` left out a hold that had ended, and the gateway filed the result under the name that it had asked for.

**Fix.** Such a layout is refused, and the gateway asks for a new frontier. Frontiers leave out holds that have ended, so that it need
not wait for an epoch. One that has swapped but is not published yet is still served. The nine seeds that failed after a `cancel` had
the same cause, and pass with the audit as it was.

**Test.** `EndedHoldsTest`.

**Cost.** One more round trip for a read that meets the race. Behind a gateway of the older release, it fails with `40001`.
