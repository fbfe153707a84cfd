# Rows from a stopped view overwrote newer ones (H3-1)

**Who found it.** An independent test of histories (model-run). `b213ac10` has it too.

**How it showed.** During a rebuild, `INSERT INTO totals SELECT * FROM stopped_view` put an old value over an acknowledged one, if it had 1,000 rows or more, or ran under `REPEATABLE READ`.

**Cause.** Such a write depends on the point at which the view stopped. With a snapshot held, `Transaction` put the snapshot's point in its place. And a large statement that conflicts is run again ahead of other writers, with no check of its reads.

**Fix.** A write depends on the earlier of the two points. A statement that has gone ahead fails with `40001` if it reads from before its place.
Since 0.7 [no write reads a stopped view](../whole-and-current.md), and this fix is gone.

**Test.** Two new cases of `LostUpdatesTest.rowsFromAStoppedViewOverwriteNoneThatWasWrittenSinceItStopped`, which fail without the fix.
