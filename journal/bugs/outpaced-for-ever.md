# An admitted migration never swapped while heavy writes were all of the ingest (K52)

**Who found it.** It was a known issue, with a test that was expected to fail.

**How it showed.** With a heavy write each second and catch-ups of 14 s, the migration had not swapped after five minutes.

**Cause.** To swap, its state must be level with the frontier for a moment. Writers were paused for 7 s at most, and their writes held for 4 s more.

**Fix.** After three pauses in vain, each is twice as long as the last, and ends with the swap.
[No schedule](../catching-up-after-a-heavy-write.md#a-longer-pause-and-gap-tried-and-not-kept) keeps both the writers' 10 s and the swap for a catch-up of over 20 s, and nothing at admission can foresee such writes. So one promise gives way, and it is now the writers'.

**Test.** `OutpacedTest.itEndsThenToo`, unchanged.

**Cost.** From the fourth pause on, some minutes into such a migration, transactions that resemble the heavy ones wait for over 10 s: up to one catch-up. They may be all of a table's ingest.
No acknowledged write is late for it, and `shunt cancel` ends the wait. Swapping a version that is behind would spare them, and was not built.
