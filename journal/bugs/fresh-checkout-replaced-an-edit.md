# A fresh checkout replaced a colleague's edit (K54, N-O10)

**Found by** us; it was in the limitations. An independent test of the team's tools (model-run) found that `(price - rebate) * qty` lost its parentheses without even a warning.

**How it showed.** Bob changed `n > 1` to `n > 2`. Ann's folder had no base and `n > 3`, and went live with a warning.

**Cause.** The refusal asked that Bob's old words come back. The warning asked only that his new ones go.

**Fix.** Both use the warning's rule. An edit that changes no word, but only punctuation, order or a literal's spaces, must be found in the new text token for token.

**What stays.** Another text for a view that a colleague has *created*, and nobody has edited, is applied. Without a base that is just what each ordinary first edit of a shared view looks like.

**Test.** `MergeTest.withoutABaseOnlyOnesOwnMigrationsAreUndoneHoweverOld` and `withoutABaseAColleaguesPunctuationMustStay`. **Cost.** Changing what a colleague last changed takes a base or `--overwrite`.

## What the first fix missed
Found by an independent test of it (model-run).

G10: a `NOT` elsewhere made up for the colleague's. Four tokens in a row that their edit had removed now count as undoing it. It stays a guess. Test: `MergeTest`.
