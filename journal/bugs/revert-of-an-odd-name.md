# P38: reverting a rename lost the values if the name had a line break

**Found by** a tester of the operator's tools.

**How it showed.** One migration renamed `p` to a name with a line break, and added a column. Its revert needed `--allow-data-loss` for that column, and left `p` NULL in all rows.

**Cause.** A revert writes a "renamed from" comment. The pattern that reads those stopped at a line's end, so it passed for any other comment, and the column was dropped and added.

**Fix.** A quoted name may span lines there. Other comments of several lines are still ignored, so no live graph stops loading.

**Test.** `SecondThoughtsIT.aRenameToANameWithALineBreakIsRevertedWithItsValues`.
