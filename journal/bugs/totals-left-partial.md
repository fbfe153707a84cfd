# T12, X4: totals were left partial without leave

**Found by** an independent test (model-run).

**How it showed.** `ON EXPIRY ADD` was moved from one table to another with exit 0. A count that was added beside a sum gave 20 and 1 for two sales of 10, with no warning.

**Cause.** `PeriodChanges` compared how many tables of totals there were, and their names.

**Fix.** `TotalsChanges` follows each table of totals by its store, and each column by its first slot. It compares their filters and formulas without the casts that change no value. Any difference needs `--allow-data-loss`, and `plan` names the columns.

**Test.** `TotalsChangesTest`: nine edits that need leave, and ten that do not.

**Cost.** The planner does not know whether any row has expired, so it asks even if none has. It also asks for a formula that is equal but written otherwise.
