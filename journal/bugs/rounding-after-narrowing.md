# C10: what a narrowed column rounded was forgotten

**Found by** an independent test (model-run).

**How it showed.** A `NUMERIC(9, 4)` that had once rounded was narrowed to two decimals, took 1.2345 as 1.23, and kept 1.2300 after the revert.

**Cause.** A column's resolution was noted only at its first rounding.

**Fix.** `Target` notes the least at which it has rounded.

**Test.** `SourceTableChangesIT.whatAColumnRoundsAfterItWasNarrowedComesBackToo`.

**Cost.** None. A column that cannot round is now spared a call for each value.
