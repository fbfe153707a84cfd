# N12: a new type cut a time whose parts cancel out

**Found by** an independent test (model-run) of 0.6.

**How it showed.** The text `'2026-03-02 05:00+05'` became a `DATE`, the interval `'1 day -14:00'` a `TIME`, and `'2026-03-02 05:00 Europe/London'` a `TIMESTAMP`, all with exit 0.

**Cause.** `TypeChange.fits` compared instants and lengths.

**Fix.** Text that becomes a date or a timestamp must be the same both on the wall clock and as an instant, and name no zone but UTC. An interval must print the same when it is cast back.

**Test.** `TableChangesTest.textFitsOnlyIfNothingOfItIsLost`. **Cost.** One more cast and one more pattern for each tested row.
