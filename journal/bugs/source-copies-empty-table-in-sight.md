# A PostgreSQL source copied an empty table again in sight

**How it showed.** A tester of the fixes to the sources rewrote a table while it was empty, and then added 20,000 rows to it and to another in one transaction. One query saw
14,534 of them in the one, and none in the other. If an unreadable row stopped the source meanwhile, they stayed so.

**Cause.** An empty table was taken to be in its first copy, which is committed in parts and ahead of the stream.

**Fix.** A table that has had a whole copy is always replaced out of sight, in the commit that brings the others to the same place. The position already tells: it keeps such a table's columns.

**Test.** `PostgresSourceTest.anEmptyTableThatIsCopiedAgainMovesOnWithTheOthers`.

**Cost.** Its rows are seen only when the copy is whole.
