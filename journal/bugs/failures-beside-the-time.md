# V6, K16, V16, V7: failures in views that use the time

**How it showed.** `COALESCE(closed::date, current_date)` showed today for a bad date, a filter that failed dropped its row (V6), and
`amount / (current_date - opened)` was NULL (K16). A `CASE` did not guard a comparison with the time (V16). A view went on failing by its
input's old definition (V7).

**Cause.** An expression with the time in it had no check. `ClockColumns` computed the compared value for every row, to find its period.
`SettledViews` let a view keep all its live checks, those of its inputs among them, if only its own had not grown.

**Fix.**
- `TimeFormulas`: a read first looks for a row on which a formula or condition over the time fails, under the keys that it asks for.
- `PendingConditions` makes the other conditions that can fail one with those on the time, so that no store drops their rows unseen. A join's keys
  are checked instead.
- The period of a value that fails is NULL. The value still fails where it is written.
- A view is settled only if it and all above it have the same hazards as before.

**Tests.** `FailingRowsTest`, and `*-the-time.sql` in `EditCasesTest`.

**Cost.** A read of a view whose formula over the time can fail scans twice, and in full even under a `LIMIT`. Such a failure does not roll a migration back,
and a view below that does not use the column still answers.
