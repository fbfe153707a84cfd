# N-H2: a CASE did not guard a formula of the date in a view with state

**Found by** an independent test of the core (model-run).

**How it showed.** With `y` and `m` from `now()`, `count(*) ... WHERE CASE WHEN m > 1 THEN d >= make_date(y, m - 1, 1) ELSE ... END` failed as a view
all January, and answered as a query. `AND`, `OR` and `coalesce` did not guard either.

**Cause.** `ClockColumns` lifts formulas of the time into one stored row, where they were always computed and checked.

**Fix.** A guarded formula that can fail is stored as NULL when it does, beside a witness: a time at which it fails. A row that reaches the formula computes it
for the witness, and so gets its error (`ClockFailures`). The witness is a midnight where one will do, so it does not change each second. A function that
raises a stored error would have been shorter, but plans with it would be refused below feature level 5.

**Tests.** In `ClockTest`: `aFormulaOfTheTimeThatNoRowReachesDoesNotFail`, `norDoesOneBesideAnOperandThatDecides`, and for the other side
`oneThatARowReachesFailsUntilTheTimeHasMovedOn`.

**Cost.** Such a view has a check on its rows. `Semantics.VERSION` stays, as the old plans give no wrong rows, so a live view keeps its plan until it is planned again.
