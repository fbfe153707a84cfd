# The estimate threw for groups over a table of the same change

**Found by** an independent test of fixes (model-run). `b213ac10` has it too.

**How it showed.** One `apply` created `n`, and grouped a large table's join with it by `n.g`. With `--window` it ended with a `NullPointerException`. Without a budget it ran on an estimate of no rows.

**Cause.** `DistinctValues` took every new store to have inputs, and a table has none.

**Fix.** Such a store's values are counted from its sample. **Test.** `DistinctValuesTest`.
