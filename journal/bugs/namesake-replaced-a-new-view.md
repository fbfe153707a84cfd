# K16: a folder without a base replaced a colleague's new view

**Found by** an independent test (model-run), and [fixed in part](fresh-checkout-replaced-an-edit.md) before.

**How it showed.** Ann and Bob each created `v`, with much the same text. Hers replaced his, as if it were an edit.

**Cause.** `Namesakes` guessed from the share of common words, and two views of one name are often alike.

**Fix.** The guess is gone. She is taken to have seen his view only if her folder has something else of the migration that created it, or she has edited it since.
Asking `--overwrite` for every definition that somebody else edited last was rejected: it would become a habit, and that flag undoes all else that the folder lacks.

**Test.** `ColleaguesEditTest.norDoesOneThatIsMuchLikeIt`. **Cost.** Without a base, one's first edit of a view that a colleague created by itself needs `--base` or `--overwrite`.
