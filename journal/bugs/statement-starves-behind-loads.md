# P23: a large `UPDATE` starved behind the loads that came after it

**Found by** a tester of the core.

**How it showed.** Three clients ran `COPY` of 400,000 rows in a loop. An `UPDATE` of 150,000 rows of another table met one conflict, and failed with `40001` after two minutes,
while 15 to 33 later loads passed it.

**Cause.** To read its rows again, it asks for a reservation every 50 ms, and had no place in the queue. When a load ended, the next in the queue was sent at once.
A statement that has read many keys asks for its pause in the same way.

**Fix.** `PollingLoads` notes when such a statement first had to wait for a load. Large loads that came later wait for it, for as long as it keeps asking.

**Test.** `CostlyLoadTest.aStatementThatAsksForItsPlaceGoesBeforeTheLoadsThatCameLater`.

**Cost.** If the statement is cancelled, the next load can start a second late.
