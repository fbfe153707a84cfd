# X3: a split took `1 month` and `30 days` for one value

**Found by** an independent test (model-run) of 0.6.

**How it showed.** Two loans of one plan had those terms. After `plans` was split off by the plan, both had one of them, with exit 0. So it was with `1.0` and `1.000`, and `0` and `-0`.

**Cause.** The distinct rows were found by SQL's equality, which is right for a view, where the other rows stay.

**Fix.** `Refit` also tells rows apart by the text of each column outside the new key whose equal values can differ. The two rows then collide, and the change is rolled back. Keys may still differ so, as the old table keeps its own.

**Test.** `TableChangesTest.aSplitKeepsOneOfTwoValuesOnlyIfTheyAreTheSame`. **Cost.** The hidden store of such a split holds those columns twice.
