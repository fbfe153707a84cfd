# S5, S10: a subquery's guard hid a failure on which the answer depended

**How it showed.** We drew 1,200 views with subqueries, over tables with one bad row each. PostgreSQL ran each in 42 ways: with no index, primary keys or more,
with the rows in both orders, and under seven sets of `enable_*`. It also ran each with nine values in place of the failing one, to tell whether the result depends on that.
Of 38 views that answered where it always failed, 6 did depend on it. All three causes came with [the guards](bug-filters-came-too-late.md), so no release has them.

**Causes and fixes.**
- In `ref::int > 0 AND (SELECT count(...) ...) > 0`, a row whose first operand failed did not ask for the subquery. Its count was then 0, which decided the `AND`.
  `Branches` now takes a failure as leaving `AND` and `OR` open.
- `AskedRows` narrowed a table by `x.id = o.ref::int`, and left the failure to the place where that is written. But a key fails only if it has a row to meet,
  and none was left. The outer rows now also look the key up in the whole table, of which a view keeps only the check.
  We first let it fail in the narrowing, but that fails for rows which a query further out drops.
- In `WHERE ref::int > 7 AND id < (SELECT sum(ref::int) ...)`, the failing row did not ask, so the sum's failure waited. The wrong sum then dropped that row before
  its own check saw it. A row whose condition fails now asks too.

**Test.** `FailingRowsTest`. No drawn view now answers where its result depends on a failure, nor does the same text as a query. That held for 500 more with nested subqueries and joins on words.

**Cost.** Such a key stores the table's distinct keys.
An uncorrelated subquery that can fail has two more stores behind a condition that can. Planning ten of them in one `OR` allocates 300 MB, where it took 26.

## The key of a LATERAL subquery
It first failed in the narrowing, which only the `WHERE` of its own query reaches. Of 42 views with a condition further out, 14 began to fail where PostgreSQL answers.
The check is now a left join on the left side (`LateralInputs.checked`), to which the planner moves such conditions. That mended 12. It stores the table's distinct keys.

**Still open**, each with a test in `FailingRowsTest`: a row that is dropped by a later join, or further out by a condition that can fail itself, as on `id + 1`. Both answered before the check.
An inner join would wait for them, but an empty narrowed table would hide its failure again. Not to narrow would let any key with arithmetic in it expose all of the table's bad rows.
We kept the check, as a missing error is worse than one too many.
A subquery in the `WHERE` is such a later join. With `NOT EXISTS` or a scalar one, queries failed before the check too. One view with `EXISTS` answered before it.

## Where the two still differ
35 of the views answer where PostgreSQL always fails, and give what it does with any value in place of the failing one. SQL leaves the first two kinds open, and PostgreSQL
does not keep to one outcome either.

| Kind | Here | PostgreSQL |
|---|---|---|
| A later operand decides: `s::int > 1 AND (SELECT count(*) ...) > 2` | Answers | Fails. With the operands exchanged it gives our rows |
| A join, `LATERAL` or subquery drops the row before a condition that can fail | Answers | Fails. With the join behind `OFFSET 0` it gives our rows |
| A view's `ORDER BY` has no `LIMIT`, or the key is of the time alone | Answers | Fails |
| `EXISTS (... x.k = o.k AND x.s::int > 1)`, where no outer row has the bad row's key | Fails | Fails in 31 of 42 runs. It always answers only if there is no outer row at all |

Such a key of an order cannot change which rows a view has. To check one of the time would make a store below the view follow each second, and so have it refused.

## Plans of earlier builds stay
**How it showed.** A folder of `1c158207` was opened by this release. With a bad row, one view still answered where its query fails, and two failed where theirs answer. Without one, all were right.
A folder of `40f579d` is planned again, and does not have this.

**Cause.** These fixes changed what texts are planned as, but `Semantics.VERSION` is 2 before and after them. So a coordinator finds its own semantics in the ledger, and does not look at the plans.

**Not fixed, and not tried.** Going by the code, version 3 would have them planned again. But a coordinator of version 2 knows nothing of a later one, and would set every view aside during a rolling upgrade.

**What helps.** Apply the graph without those views and their readers, and then with them. On a real node the views then agreed with their queries. `apply --full-refresh` of the same text says "No changes".

**Tests.** In `OutdatedViewsTest`, on a version that `1c158207` planned: `aPlanOfAnEarlierBuildOfThisLevelHidesNoFailure` and `norDoesItInventOne` are expected to fail,
and `itsViewsAreRightOnceTheyHaveBeenDroppedAndCreatedAgain` passes.
