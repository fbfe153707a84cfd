# S7, V14, S10: a view failed on rows that nothing uses

**How it showed.** `FROM events, jsonb_array_elements(payload) WHERE kind = 'cart'` failed on a row of another kind, as did the key of a
`LEFT JOIN`. A join in the `WHERE` came after `unnest`, which then worked through a product. A subquery inside another raised "more than one row"
for a row that no outer row asks for.

**Cause.** The normal form is built from the bottom up, and an operator's checks were made before the filter above it was seen. A correlated
subquery was computed for all its rows.

**Fix.** `EarlyFilters` moves a condition below a set-returning function, and below an outer join, a grouping, a window or a set operation under which
something can fail. Other conditions stay, so that editing them still touches no store. `Lifter` joins a subquery with the outer values first, if
it takes the value of another. `LateralInputs` applies a `WHERE` to the values for which a `LATERAL` subquery is computed, in queries too.

**Test.** `FailingRowsTest`, and `where-guards-a-function-in-from.sql`.

**Cost.** Editing a condition that is moved is a patch, where it touched no row. A nested subquery stores the distinct outer values.

## Subqueries that no row uses, and keys behind the time
**How it showed.** A subquery failed its view although the outer table was empty, the `CASE` took another branch, or no outer row had the failing
row's key. `WHERE opened > current_date` did not keep rows from `ON o.id = e.ref::int`.

**Fix.**
- `Pipeline` hands a subquery that can fail the conditions under which it is evaluated (`Branches`).
- A correlated one is joined with the outer values that pass them before anything in it can fail, and its outer key is computed only for those.
- An uncorrelated one is a left join on them (`Join.isOnDemand`). A query reads it when the first row asks. A view keeps it as before, and only its checks
  are joined with a count of the rows that ask. Joining its input with that count would have indexed the whole input on one shard.
- `TimeGuards` repeats a condition on the time below the joins whose keys can fail.

**Wrong guess.** We took a guard's second reading of the outer rows to be cheap. Those hold the earlier subqueries, so 14 in one `WHERE` made a view too large to
load. Hence those bounds, and a view that is too large only with its guards is bound without them.

**Tests.** `FailingRowsTest`, and the lines on failing subqueries in the engine's `queries.sql`.

**Cost.** A correlated subquery that can fail, if only by overflow, stores its input by key and the distinct outer values. An uncorrelated one stores a count of
the outer rows. A view with such a key and a condition on the time joins the clock. All these are built again on upgrade.

## Joins in a subquery, IN, LATERAL, grandparents and ages
**How it showed.** Of 400 drawn views over tables with one bad row each, 120 failed where PostgreSQL answered under each of four plans. Now 35 do.
The guard of `FROM a, b WHERE a.k = (SELECT ... b.j)` also worked through the product of `a` and `b`.

**Fix.**
- `AskedRows` follows a subquery's equalities with the outer row down to its tables, and joins those with the outer values if something on the way can fail.
  That holds for `LATERAL`, a correlated `IN`, and an `EXISTS` over groups too. PostgreSQL makes a join of any other `EXISTS`, and there its plan decides.
- An uncorrelated `IN` searches a copy that cannot fail. Its count of NULLs is computed on demand, and has the failures.
- A subquery that refers only to a grandparent is treated as correlated, with references that stand for themselves.
- `Ages` restates `now() - at < x` in a guard as a cutoff, which a store can follow.
- Where the outer rows are too large to read again, a guard reads them as they were before their last subqueries.
- `JoinedPart` leaves out of a guard in a `WHERE` the tables that nothing has joined yet.
- Ten `LATERAL` subqueries, which `40f579d` took, had become too large by their marks alone. Those now go with the guards, and a query too gives its guards up before it is refused.

**Tests.** `FailingRowsTest`, `JoinsOnKeysTest`, `ClockTest`.

**Cost.** Those subqueries store their tables by key, and the outer values, if they can fail; a view with an age in a guard joins the clock. Such views are
planned anew on upgrade. The drawn views have 11% more stores. A guard in the `SELECT` list of `FROM a, b` reads their product, even if a query further out joins them.

## Inequalities, and LATERAL after a comma
**How it showed.** Of 1,200 [drawn views](one-failure-hid-another.md), 35 failed where PostgreSQL answered under every plan. Now 14 do.

**Fix.**
- To narrow a table by an inequality would be a product. `UnaskedFailures` sends only the rows on which a condition fails through a semi join with the outer values.
  At first those included the rows that `kind = 'number' AND ...` keeps from a cast, and subqueries that find their rows by a key. One new outer row then touched 614 to 1,232 entries
  beside 600 such rows, where it had touched 11 to 26. Now the table's own conditions come first, and a subquery with a key is not guarded by an inequality (`anOuterRowDoesNotMeetAllRowsThatWouldFail`).
  In one without a key, which is a product anyway, each outer row still meets the failing rows that only a join drops.
- An aggregate that only a condition on the outer row ties to it is computed on demand, within its `CASE` too.
- After a comma, a `LATERAL` subquery is guarded by the joined rows if it reads those anyway, as an aggregate does. Otherwise by the table that its values come from.
  A `WHERE` that can fail guards it too, and lets the rows through on which it fails.
- An upgrade stopped the views with a subquery on demand, though their rows are right: the form without guards, which proves that, had this one left in.

**Tests.** `FailingRowsTest`, `OutdatedViewsTest`, `queries.sql`.

**Cost.** Such a subquery computes its conditions twice, and has about two more stores. With the checks of keys, the drawn views have 6% more. An upgrade from `40f579d` builds
them again while they are read; one that also uses the time is stopped meanwhile, as it gains a check.

## A formula of the time
**How it showed.** `CASE WHEN now() - opened < id * INTERVAL '1 hour' THEN (SELECT sum(ref::int) ...) END` failed its view although no row took that branch. A tester of the guards found it.

**Cause.** No store can follow such a guard without looking at all outer rows each second, so it was [given up](views-of-the-time-refused.md), and the subquery's check failed the view for any bad row.

**Fix.** Before a view does without all that, it tries `CarriedFailures`. The aggregate skips the rows on which its argument fails, but counts them and keeps the least of their values.
Whatever uses the result evaluates the argument for that value again, and so fails with the same error. Behind a formula of the time, each read does so. It needs no new function.

Of 1,744 runs of 436 drawn views, 731 had failed where PostgreSQL always answers. Now 313 do. None answers where its result depends on the failure, and no further view is refused.

**A bug of that fix,** which its tester found: the value was evaluated again under `IS NULL`. For an argument such as `coalesce(ref::int, 0)` the planner knew the answer, so the view gave NULL
where PostgreSQL fails. It is now evaluated under a hash.

**Tests.** `aFormulaOfTheTimeGuardsASubquery` and `aSubqueryBehindAFormulaOfTheTimeFailsWhileARowUsesIt`.

**Cost.** Two more aggregates for each such argument, and a read looks for failing rows first. As with any formula of the time, a view below fails only if it uses the value.
A graph that needs a concession is bound once more at each change. An upgrade builds such views again.

## Joins by an inequality, and a comma before a LIMIT
**How it showed.** The views that were drawn for the fixes above had left four such forms, each with a test that was expected to fail. One is mended.

**Cause and fix.** `UnaskedFailures` spared a subquery with a key, lest each outer row meet many failing rows. It now guards a table that is joined only by keys which can fail, as no other key keeps rows from those.

We drew 330 such views, and ran each on four sets of rows, three with a bad one. In 223 runs the view had failed where PostgreSQL answers under four sets of `enable_*`.
With all four forms guarded 74 did, all among those. These counts were not taken again after three of the guards were undone.
None answers where its result depends on the failure. In 36 it now answers where PostgreSQL always fails, and gives what that does with any of five values in place of the bad one.
Those that we looked at are of the [two kinds that SQL leaves open](one-failure-hid-another.md#where-the-two-still-differ): another operand or a join drops the row first.

**Tests.** In `FailingRowsTest`: `anInequalityGuardsATableBesideOneWithAKey` and `aGuardLetsThroughTheRowThatIsUsed`.

**Cost.** Such views store more, and an upgrade builds them again.

**Tried, and undone.** The review of this fix found that two of the other guards made the work for plain views, with no bad row, grow with the product of their tables.
- An uncorrelated subquery is asked as soon as each table has a row. We counted the pairs of a join by an inequality instead, where no key comes above it, in the belief that the view makes that join in any case.
  But a view's last join is made when it is read, and a reader may bring the key. With 10,000 rows a table such a view was fresh after 17.4 s, and had been after 3.6 s.
- After a comma, a `LATERAL` subquery's guard reads only the table of its values. We gave it the tables that the `WHERE` joins to that one.
  But that may be by a part of a key, such as a tenant, whose rest comes from a table after the subquery. With 20,000 rows a table such a view was set aside, and had been fresh after 4.9 s.

To look for the rest of the key in the same query would not do, as it may come from an outer query or from another view. A valid view that is set aside is worse than a failure on a bad row that nothing uses, so both guards were taken out.
The third went with them. It had the `Lifter` join the outer values before a further subquery, if the subquery has no key anywhere, and helped only through that count of pairs.
In `JoinsOnKeysTest`, `norForTheGuardOfASubqueryBesideAJoinByAnInequality` and `norForTheGuardOfALateralSubqueryAfterAComma` fail with them.
In `FailingRowsTest`, `aJoinByAnInequalityGuardsASubquery`, `aCommaJoinGuardsALateralSubqueryWithALimit` and `anInequalityGuardsANestedSubquery` are expected to fail again.

## What is left
These were later settled by [a rule](../which-rows-may-fail.md), which replaced the tests that were expected to fail.

Judged by their form, seven of those 14 are an `EXISTS` of which PostgreSQL makes a join, and there [its plan decides](one-failure-hid-another.md#where-the-two-still-differ). In four it takes the conditions of a `WHERE`,
or a condition and a join, in another order. The rest are among these kinds, each of which has a test that is expected to fail:
- **No equality.** The groups and further subqueries of a subquery that is tied only by `<`, by a key that can fail itself, or by a column that is not its window's partition.
  Also a table that only an inequality ties, beside one that has a key, if an outer join or a further key joins the two.
  Which of its rows would fail is not known from their own columns.
- **A formula of the time** other than a bound on an age, or an age from another view's column. Its guard is [given up](views-of-the-time-refused.md), and a failure is carried only
  from an aggregate's argument, or a scalar subquery's value, over one column of text or integers. Not from the subquery's `WHERE` or joins, nor if the formula is in the `WHERE` of the query that selects the value.
  To follow it, a store would have to look at all outer rows each second, or keep them on one shard for the day that a row fails.
- **Many subqueries.** A fifth guard in one `SELECT` that is itself a subquery's value is dropped, and late guards do not see the conditions with subqueries just before them.
  Without that bound, planning seven uncorrelated ones allocated 32 GB in 36 s, as each guard repeats those before it. Counting only the uncorrelated ones
  passed the test, but took sixteen mixed ones from 0.1 s to 10 s. A live view must still be planned on upgrade, so neither was kept.
- **Products.** After a comma, the `WHERE` does not guard a `LATERAL` subquery that is no aggregate. Nor does an inequality between two tables guard an uncorrelated subquery.
  Guards for both were [tried and undone](#joins-by-an-inequality-and-a-comma-before-a-limit).

Carrying any failure as a value of its group, and raising it where that is read, would need no guards. It takes a new function, which a cluster at
level 1 could not plan, so live views would stop loading there.
