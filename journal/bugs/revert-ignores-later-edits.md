# M15: `revert N` did not notice later migrations that left the same text

**How it showed.** Reverting a table's creation dropped a later table of the same text. Reverting the first of two renames made an empty table.

**Cause.** Only the merge looked for later edits, and it compares texts.

**Fix.** `Reversals` refuses if a later migration, live or unfinished, edits one of the names. If the only such migration is this very
revert, there is nothing to do, or the command attaches to it. A revert that is queued is held to [M3's rule](queued-plan-drops-unseen-data.md).

**Test.** `SecondThoughtsIT.aRenameIsNotRevertedOnceTheTableHasAnotherNameStill` and `aRevertDoesNotDropALaterTableWithTheSameText`.

**Cost.** Two edits of one definition can no longer be reverted by number one after the other. Apply the old text instead.
