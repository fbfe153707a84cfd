# A fresh checkout replaced a colleague's edit (K54)

**Found by** us; it was in the limitations.

**How it showed.** Bob changed `n > 1` to `n > 2`. Ann's folder had no base and `n > 3`, and went live with a warning.

**Cause.** The refusal asked that Bob's old words come back. The warning asked only that his new ones go.

**Fix.** Both use the warning's rule. An edit of only parentheses or quotes, which has no words, now counts too.

**What stays.** Another text for a view that a colleague has *created*, and nobody has edited, is applied. Without a base that is just what each ordinary first edit of a shared view looks like.

**Test.** `MergeTest.withoutABaseOnlyOnesOwnMigrationsAreUndoneHoweverOld`. **Cost.** Changing what a colleague last changed takes a base or `--overwrite`.
