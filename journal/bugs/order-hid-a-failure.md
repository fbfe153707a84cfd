# S5: a view answered although a key of its order failed

These checks have since been [deleted](../which-rows-may-fail.md).

**How it showed.** `SELECT id FROM events ORDER BY ref::int` answered as a view, where PostgreSQL fails on a `ref` that is no number. So did one with a `LIMIT` and a failing key of the time alone.
The [drawn views](one-failure-hid-another.md#where-the-two-still-differ) that tested the guards of subqueries found it.

**Cause.** A view's rows have no order, so the binder dropped one that limits nothing. The planner takes a key of the time alone for a constant.

**Fix.** `OrderChecks` puts such keys in the view's definition, beside its query, and the planner watches them like a column. The query is as it was, and so are the stores of its rows.
A key of the time alone is computed from the clock's one row, while the view has any. If a check would make a store need the time, it joins the clock. If that is not enough it is given up,
before the view gives up anything else. So no view is refused for it.

Of 452 runs of 113 drawn views, 110 had answered where PostgreSQL always fails. Now 22 do. None began to fail where it answers, and no further view is refused.

**Tests.** In `FailingRowsTest`: `anOrderWithoutALimitCanFail`, `anOrderByTheTimeAloneCanFail`, `anOrderFailsForNoOtherRowsAndHasNoViewRefused` and `anOrderOverAnotherViewOfTheTimeHasNoViewRefused`.

**Cost.** A check for such a key, if it can fail and is no column of the view. A graph in which one needs the time is planned once or twice more.
An upgrade adds the check, and a view that has a bad row then fails until that is mended.

## The order of many pairs
**How it showed.** A tester of that fix had `ORDER BY c.k + o.k` over a join of 400 million pairs. The view had been fresh in 2.6 s, and was not after 30 s.

**Cause.** A view's last join is made only on a read. The check was the one store that needed its pairs.

**Fix.** `GroupedHazard` groups each side by what the join reads of it. Of an operand of sums, products, quotients and casts (`MonotonicOperand`), a group keeps the least and the greatest value,
and of a divisor also the two nearest to zero. The key fails for some pair just if it does for those. Any other column that it reads is a further key of the groups.
A condition on the time is moved to its side first (`TimeFilters`), as its join with the clock went through the pairs too.
We did not compute the key on a read, as one of a few rows would then hide the failure.

400 drawn views over such joins ran on 4,599 sets of rows with extreme values. They fail just where PostgreSQL does, as before.

**Tests.** `JoinsOnKeysTest.norForTheOrderOfAJoinThatIsComputedOnRead`, `norIfTheTimePicksTheRowsOfOneSide` and `FailingRowsTest.anOrderOverManyPairsFailsJustIfOneDoes`.

**Cost.** A store of groups for each side. The error shows the key and the extremes of the groups in place of a row.

The review of this fix found that `ORDER BY (a.n::text || b.k)::int` answered for `1` and `1.0`, which made one group. A side is now not grouped by a column whose equal values can be told apart
(`FailingRowsTest.anOrderOverManyPairsTellsEqualValuesApart`), so its rows are paired one by one.

**Still open**, with `norIfThatOrderIsNoArithmetic`: groups save nothing if both sides have as many as rows. So it is for `(a.x || b.y)::int`, arithmetic that reads a side twice, a product of doubles, or a join by an inequality.
A condition on the time that can fail, reads both sides or stands in an `ON` is still joined with the clock for every pair.

## The order of a subquery
**How it showed.** Among the same drawn views. `SELECT count(*) FROM (SELECT id FROM events ORDER BY ref::int) q` answered. So did a view that groups the rows that `opened < now()` picks, and orders the groups so.

**Cause.** A subquery's order counted only if the view just filtered and projected its rows. And a view's checks were given up before the view joined the clock, even if only its own stores needed that.

**Fix.** `SubqueryOrders` takes the keys through the conditions and joins above them, up to a grouping, window or set operation that nothing further out can narrow. PostgreSQL has sorted all rows that get there, whatever its plan.
`ClockedGraph.restoreChecks` tries the checks once more when the graph has been accepted.

Of 1,728 runs of 500 drawn views that nest such subqueries, 588 had answered where PostgreSQL always fails. Now 320 do. None began to fail where it answers, and no further view is refused.

**Tests.** In `FailingRowsTest`: `aSubquerysOrderThatNothingFollowsCanFail`, `soItCanBelowOtherOperators` and `butNotForRowsThatPostgresNeedNotSort`.

**Cost.** A check over those joins, as for a column that can fail. A graph that had to give up a check is planned once or twice more.

## What is left
- **A subquery's order** is not checked for the rows that a join or a condition further out drops (`aSubquerysOrderCanFailForARowThatAJoinDrops`), on the right of an outer join, or outside the view's `FROM`.
  Which of those PostgreSQL sorts depends on the conditions that it moves into the subquery, and on whether the join's other side is empty. To check all would fail views that are right.
- **The time.** The rows that a formula of the time picks are not checked, as a store would have to look at all of them each second (`anOrderBehindAFormulaOfTheTimeCanFail`).
  Nor are those of a view that only reads another's condition on the time. A key that is the view's only use of the time is not computed either.
