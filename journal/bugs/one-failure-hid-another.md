# S5, S10: a subquery's guard hid a failure on which the answer depended

**How it showed.** We drew 1,200 views with subqueries, over tables with one bad row each. PostgreSQL ran each in 42 ways: with no index, primary keys or more,
with the rows in both orders, and under seven sets of `enable_*`. It also ran each with nine values in place of the failing one, to tell whether the result depends on that.
Of 38 views that answered where it always failed, 6 did depend on it. All three causes came with [the guards](filters-came-too-late.md), so no release has them.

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

### The subquery is joined last
**How it showed.** The review of that fix found rows for which the check failed and PostgreSQL answers: those that a later join drops, a subquery in the `WHERE`,
or a formula further out, as on `id + 1`. Most had answered before the check.

**Cause.** The check stood where the subquery is written, and only plain conditions on its left side were moved below it.

**Fix.** `LateralChain` takes the `FROM` apart, through the queries in it. `PostponedLateral` puts it together again with the tables and conditions first that do not read the subquery's
columns, and `Pipeline` adds the subqueries of the `WHERE` that do not. The check, and the values for which the subquery is computed, then come from the rows that are left.
That holds for queries too, and for an aggregate, whose key had always failed so.

We drew 840 such views, and ran each on four sets of rows, three with a bad one. PostgreSQL ran them under four sets of `enable_*`, and with five values in place of the bad one.
In 429 runs the view had failed where PostgreSQL always answers. Now 88 do, and none answers where its result depends on the failure.
One of the 88 is new. A scalar subquery that can fail now comes first, as in PostgreSQL, and there met a row that only a correlation two queries further out drops; see [below](#a-correlation-further-out).

**Wrong guess.** We first moved joins on keys that can fail too. Those then failed on rows which the subquery drops, in 27 runs that had answered.

**A bug of that fix,** which its tester found: a table was moved for any one equality with the left side. Of a key `(tenant, id)` whose `id` came from the subquery, that left the tenant,
so 200 rows a table made a view write 42,000 for 2,000, and a query of 0.4 s ran for over 20 s. A table now stays if a part of its key stays.
At first only `=` counted as such a part. The review of that found the same product with `IS NOT DISTINCT FROM` and `BETWEEN`: 9 million rows written for 3,000. Now any condition counts.

**Tests.** `theKeyOfALateralSubqueryFailsOnlyForRowsThatAreLeft` and the four beside it in `FailingRowsTest`, and four queries in `JoinsOnKeysTest`.

**Cost.** The values for such a subquery are taken from the join of those tables, so a view stores more, and an edit of a condition on them reaches the subquery's stores.

### Joins that stay behind it
**How it showed.** Among those drawn views. With `JOIN orders o ON o.id = e.id + 6`, the key still failed for a row that has no order.

**Cause.** A join, `EXISTS` or `IN` that can fail itself stays behind the subquery, as in that wrong guess. So does a table that is also compared with the subquery.

**Fix.** It stays there, but `JoinGuard` first looks each row's key up among the table's distinct keys, and drops the rows that find none. That neither fails nor repeats a row, so a tenant makes no product.
A row whose key fails is kept, and so are all if a key of the table does.
The guard made some rows too large for a later subquery to read again, which then read the `FROM` as it was written, with all its failures. `RelationBuilder.startOver` now forgets that form.

We drew 300 views with such joins. Of their 1,200 runs, 94 had failed where PostgreSQL answers under four sets of `enable_*`, and now 9 do. None began to, and none answers where its result depends on the failure.
But 51 now answer where all four fail, as [the join drops the row first](#where-the-two-still-differ). PostgreSQL orders these joins by cost, and under six more settings it answers in all but 20 of them.

**Tests.** In `FailingRowsTest`: `aJoinOnAFormulaGuardsTheKeyOfALateralSubquery`, `soDoOtherJoinsThatStayBehindIt`, `aLaterSubqueryDoesNotUndoThatGuard` and `suchAGuardHidesNoFailureOfItsJoin`.

**Cost.** Such a view stores the table's distinct keys and one more join, and an upgrade builds it again.

**A tenant's first row.** The review of this fix joined `closures` on `(firm, depot)`, with the depot from the subquery. The guard knew only the firm, so a firm's first closure, or the loss of its last,
sent all its 200,000 parcels through the subquery. That took 20 s, and the view was set aside. A table of whose key only a part is known now guards just the rows for which a key of the subquery fails (`LateralChain.keys`).
The others look nothing up. `JoinsByTenantTest.theFirstRowOfAFirmDoesNotSendAllItsOthersThroughASubquery` shows it. Such a table no longer guards the rest of the subquery.

**Still open**, with `aJoinByAnInequalityGuardsTheKeyOfALateralSubquery`: a table that no equality ties to the left side guards nothing, as each write to it would have to look at all rows.
Nor does a query that can fail itself or uses the time, or a left join. Nothing is moved past a function in `FROM`, a grouping or a set operation.

### A correlation further out
**How it showed.** Among the drawn views above. In `(SELECT sum(n) FROM (SELECT ... FROM e, LATERAL (...) s WHERE (SELECT sum(ref::int) ...) > 1) q WHERE q.k = u.k)`,
the innermost subquery is asked by all rows of `e`, as the correlation outside `q` does not reach its guard. That is so without the `LATERAL` too. With it, the join used to drop some of those rows first.

**Tried, and taken out.**
- To leave such a subquery behind the `LATERAL` one again, in any query that is itself a subquery. Of 800 runs of 200 views of this form, that mended 3, and 94 others began to fail
  where PostgreSQL always answers. Against `1c158207`, the present order mends 82 such runs and breaks those 3. So it stays.
- To let `AskedRows` follow the correlation through the join with the further subquery. That helps only if both are on one column, and did not mend this case.
  It would take to narrow every second reading of the rows, and nothing tells those from another use of the same `WITH` query, whose rows must stay.

**Still open**, with `aCorrelationOnAnotherColumnGuardsANestedSubquery`.

## Where the two still differ
35 of the views answer where PostgreSQL always fails, and give what it does with any value in place of the failing one. SQL leaves the first two kinds open, and PostgreSQL
does not keep to one outcome either.

| Kind | Here | PostgreSQL |
|---|---|---|
| A later operand decides: `s::int > 1 AND (SELECT count(*) ...) > 2` | Answers | Fails. With the operands exchanged it gives our rows |
| A join, `LATERAL` or subquery drops the row before a condition that can fail | Answers | Fails. With the join behind `OFFSET 0` it gives our rows |
| An `ORDER BY` decides no row | Now fails, [but for some](order-hid-a-failure.md#what-is-left) | Fails |
| `EXISTS (... x.k = o.k AND x.s::int > 1)`, where no outer row has the bad row's key | Fails | Fails in 31 of 42 runs. It always answers only if there is no outer row at all |

## Plans of earlier builds stay
**How it showed.** A check of the known issues found it. A folder of `1c158207` was opened by this release. With a bad row, one view still answered where its query fails, and two failed where theirs answer. Without one, all were right.
A folder of `40f579d` is planned again, and does not have this.

**Cause.** These fixes changed what texts are planned as, but `Semantics.VERSION` is 2 before and after them. So a coordinator finds its own semantics in the ledger, and does not look at the plans.

**Fix.** The planner has a version of its own, `Semantics.PLANNER_VERSION`. A coordinator that finds another in the ledger, or none, plans the live text again and compares, as it does after `40f579d`.
So nothing lists the plans that changed. Workers plan nothing and do not report it, so nodes of both builds compute side by side.

The number is kept among the hashes of the zones. Version 3 would have made a coordinator of `1c158207` set every view aside, and it could not have read a new component.
The entry it takes for a zone that no view names. It strikes it from the ledger before it plans anything, so the next new coordinator looks again.

That alone still served `WHERE s::int > 7 AND id <= (SELECT sum(s::int) ...)` until its replacement, which waits for any hold. Its rows have their old form, and only a check is new.
`UncheckedViews` now also has a view that may have been planned with guards and gains a check, unless it has all the checks of the unguarded plan, or would gain the same ones there.
We first asked this of every view. That withheld right views of `40f579d`'s whose keys can fail. Of 145 queries of `FailingRowsTest` as `1c158207` plans them, 28 are replaced and 21 withheld, 14 of them by this rule.

**Tests.** In `OutdatedViewsTest`, on versions that `1c158207` planned: `aPlanOfAnEarlierBuildOfThisLevelHidesNoFailure`, `norDoesItInventOne` and `aViewWhoseGuardsKeptRowsFromACheckIsStoppedAndNoOther`.
`SemanticsTest.soItIsIfThatReleaseComputedAllAsThisOneDoes`.

**Costs.** One entry in the ledger's `Semantics`. The first new coordinator plans the graph once or twice before it serves, which takes about a second for larkspur.
A view whose guards have changed is withheld until it is built again, even if no row is bad. None of larkspur, parcels or bramble is.
Coming from `40f579d`, so is one that has both an uncorrelated aggregate in a subquery and a join's key that can fail.
If a node of `1c158207` coordinates again during the upgrade, it goes back to its own plans, and builds again the views that take a zone or an instant from a text.
