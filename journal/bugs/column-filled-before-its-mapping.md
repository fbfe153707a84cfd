# N-S2: a new column was filled before its mapping took effect

**Found by** an independent test of sources (model-run). `b213ac10` has it too.

**How it showed.** One `apply` added `w` and `columns.t.w = "z"`. The origin had both, and reads gave its `w`. The source then stopped, and the wrong values stayed.

**Cause.** The fill runs under the live declaration. The mapping comes only with the swap.

**Fix.** `plan` and `apply` refuse that, and say to apply the mapping first. A column that is renamed here may still bring its mapping along.

**Test.** `SourceFillIT.aNewColumnIsRefusedUntilItsMappingIsLive`.

**Cost.** Two applies in place of one. The refusal is in `check_sources`, so a program that skips that call does not get it. It does not cover a new column's `local-columns`.
