# I11: a column that was only held had live changes rejected

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `apply --hold` added `note VARCHAR(5)` to a table whose source has `rejects`. Changes with a longer note went to the rejects, and after `cancel` their rows stayed stale or absent.

**Cause.** A change was rejected as a whole, whichever column was unreadable.

**Fix.** `Unreadable` names the columns that are to blame: one that does not parse, those that a change leaves out and that cannot be looked up, or the hidden ones if the row fits without them.
If all of those are hidden, `Target.requireRejectable` ends the run, and the source gives the fill up, just as it does without `rejects`.

**Test.** `SourceFillIT.aChangeIsNotRejectedForAColumnThatIsOnlyHeld`.

**Cost.** With PostgreSQL, a new column that some value does not fit now rolls its migration back even if the source has `rejects`.
