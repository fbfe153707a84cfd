# A `COPY` of minutes took an admitted change past its window (K43)

**Found by** the developers, as what an earlier fix had left.

**How it showed.** A change had a window of 70 s. A load of five minutes began just after it. The change could end only after that, and views that it had stopped stayed stopped.

**Cause.** A load waited only for a window's last minute, since its gateway gave up after two.

**Fix.** It waits if three times its expected time is more than the window has left, however much that is. An untimed load is taken to need 20 s for each 300,000 rows.
From feature level 5 the gateway is told why, and then waits until the migration has ended or the statement is cancelled. It waits no longer than the windows that were open when it came, so later migrations cannot keep it out.

Holding every load back for every window would need no guess, but a window of an hour would then stop a load of ten seconds.

**What is left.** A load that takes over three times the guess can still pass a window. `CostlyLoadTest.norDoesOneThatTakesFarLongerThanExpected` is marked.

**Statements.** One that had read over 200,000 keys, or reserved its place, asked for its turn without saying how many rows it had, and so waited only for a window's last minute.
From feature level 5 it says so, and is judged as a load is. It still gives up with `40001` after two minutes. The test is `CostlyLoadTest.oneOfMinutesWaitsForALongWindowToo`.

**Cost.** A large load can wait for a whole migration. Other writes go on.

**Tests.** `CostlyLoadTest.aLoadOfMinutesDoesNotMakeAChangePassALongWindow`, and `itWaitsForOverAMinuteIfTheChangeTakesThatLong`.
