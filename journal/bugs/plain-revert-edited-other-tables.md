# A plain revert edited unrelated tables (U7)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** Reverting a new view also rewrote a table's "renamed from" comment, after which that rename could not be reverted.

**Cause.** The way back marks all such comments as done, and each difference from the live text was taken as an edit.

**Fix.** Only definitions that differ between the two versions are edited.

**Test.** `ReversalsTest`. **Cost.** None.
