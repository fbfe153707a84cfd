# N4: a table without a key was split without leave

**Found by** an independent test (model-run) of 0.6.

**How it showed.** `payments (payer, amount)` became two tables of one column, with no flag. No query could say any more who had paid what, and once one half had had a key, nor could a merge.

**Cause.** `Moves.keepsColumn` took the hidden row id for a link.

**Fix.** A column that moves into a table without a key counts as dropped, and needs `--allow-data-loss`.

**Test.** `TableChangesTest.aColumnThatMovesToATableWithoutAKeyIsALoss`. **Cost.** That flag.
