# A stopped source passed for resuming while it tried again

**Found by** CI, where `PartialAnswersIT` once read no warning just after its source had stopped. With 25 reads in place of one, 21 of 40 runs failed.

**The cause.** A run that stops is repeated at once if the catalog has changed since it began, as it has in a source's first run. The new run was `STARTING` for 20 to 90 ms, and under 10 s behind,
so its table counted as resuming, of which a read is not told. Writes waited, as they should.

**The fix.** `Freshness` holds a stop until a later run has caught up, or a command has changed the source.

**The test.** `FreshnessTest.aStopHoldsUntilALaterRunHasCaughtUp`. The 25 reads then passed in 12 of 12 runs.
