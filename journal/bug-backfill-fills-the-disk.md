# M6: a change that could not fit the disk was admitted

**How it showed.** On a disk of 700 MB a plan said "up to 1051MB", and was admitted with no flag. Its backfill filled the disk, a new generation began,
and so on without end. Once backfills [saved their ranges](bug-backfill-starts-again.md) it got worse: 85 generations, a node's exit, and 83 s without a write.

**Cause.** With no limit set, the disk was judged by two fifths of the count, in the hope that the rows would compress.

**Fix.** It is judged by the count itself, which has what is spilled and what is saved.

**Test.** `KnownBudgetBugsTest.aChangeThatCannotFitTheDiskIsRefused`.

**Cost.** A migration reserves two and a half times as much disk against writers. One whose rows compress well may be refused on a nearly full disk where it would have fitted.

**Still open.** A backfill that meets a full disk all the same is retried without end, where it should roll back once and say why.
