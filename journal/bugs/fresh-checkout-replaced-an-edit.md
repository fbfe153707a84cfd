# A fresh checkout replaced a colleague's edit (K54, N-O10)

**Found by** us; it was in the limitations. An independent test of the team's tools (model-run) found that `(price - rebate) * qty` lost its parentheses without even a warning.

**How it showed.** Bob changed `n > 1` to `n > 2`. Ann's folder had no base and `n > 3`, and went live with a warning.

**Cause.** The refusal asked that Bob's old words come back. The warning asked only that his new ones go.

**Fix.** Both use the warning's rule. An edit that changes no word, but only punctuation, order or a literal's spaces, must be found in the new text token for token.

**Test.** `MergeTest.withoutABaseOnlyOnesOwnMigrationsAreUndoneHoweverOld` and `withoutABaseAColleaguesPunctuationMustStay`. **Cost.** Changing what a colleague last changed takes a base or `--overwrite`.

## What the first fix missed
Found by an independent test of it (model-run).

G10: a `NOT` elsewhere made up for the colleague's. Four tokens in a row that their edit had removed now count as undoing it. It stays a guess. Test: `MergeTest`.

## A view that a colleague has created
Ann and Bob each create `v`, and the later one replaced the other's. **Fixed in part.** `Namesakes` refuses it if her folder has nothing else of his migration, and under half of each query's keywords and names are in the other.
Constants do not count, as an edit of a seed may replace them all. The cost is a base or `--overwrite` for rewriting such a view from the ground up.

Two views that are alike stay open: her request is then byte for byte that of an edit of his view, which the manual has always allowed.

| Option | Why not |
|---|---|
| Refuse every first edit by somebody else | It refuses that ordinary use |
| Ask git whether her checkout has his migration's commit | It has not after a squash or a rebase, and an edit is often applied before it is committed |
| Search her history for his text | A dbt model's compiled text is in no commit |

**Tests.** `ColleaguesEditTest.withoutABaseAnotherViewDoesNotTakeTheNameOfHisNewOne`; `norDoesOneThatIsMuchLikeIt` is expected to fail.
