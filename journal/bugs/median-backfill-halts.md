# M7: the backfill of a median slowed almost to a halt

**How it showed.** Two medians over 3M rows were put at 13 s. After 30 s they took about 120 entries in each 30 s.

**Cause.** A window's rows are applied in pieces, and each piece read its whole group again. `BuildPace` took that time for the cost of the piece's rows,
so once a group took longer than a turn, pieces shrank to 50 rows.

**Fix.** A piece now announces the row with which the next one begins, and a result that needs that row's whole partition waits. So each group is read once.
The row is in the checkpoint with the rest of the piece, and is shown to the store even if a change cancels it, so the result is never forgotten.
Writes that waited in the buffer still cost a reading for each piece. For those, `BuildPace` lets pieces grow while their time hardly follows their size.

**Tests.** `NodeLimitTest.theBackfillOfAMedian...`; `BuildPaceTest.piecesWhoseTimeDoesNotFall...` and `theyGrowOnlyUntil...`.

**Cost.** A piece with a fixed cost above its turn can take two or three times that cost, and writes wait for it. No format changes.
