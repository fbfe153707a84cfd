# An upgraded source lost a table without --overwrite (M7)

**Found by** an independent test of [the fix](declarations-without-an-author.md) (model-run).

**How it showed.** The live source had `a = "events"`, and a fresh checkout `b = "events"`. The apply succeeded, and nothing fed `a`.

**Cause.** `DeclarationMerge.leavesSomethingOut` compared only the topics.

**Fix.** It compares the pairs of table and topic.

**Test.** `DeclarationMergeTest.turningATopicToAnotherTableIsRefused`. **Cost.** One `--overwrite` in that case.
