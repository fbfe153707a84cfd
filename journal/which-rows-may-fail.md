# Which rows may fail a view

**The problem.** A failure is noted where it is computed, and not where it is used. So each shape of query got a guard that keeps unused rows from it: 15 files, and
11% more stores in drawn views. Nine tests were still expected to fail, and the last three guards had been [taken out](bugs/filters-came-too-late.md#joins-by-an-inequality-and-a-comma-before-a-limit),
as they made valid views work through products. From the other side, [checks](bugs/order-hid-a-failure.md) made a view fail for a key of an `ORDER BY` that decides none of its rows.
With them a view over a large join was no longer fresh after 30 s, where it had been in 2.6 s.

**A wrong guess.** We had held that PostgreSQL "always answers" those nine, having tried four sets of `enable_*`. We ran each under 1,500 drawn settings that also
changed the tables' statistics, an index and the costs of parallel plans, and then under a few that were aimed at it.

| Form | Fails in PostgreSQL 15 | When |
|---|--:|---|
| The key of a `LATERAL` subquery, before a join by an inequality | 422 | With no statistics at all, or a large other table |
| An uncorrelated subquery in a `CASE` on the time | 364 | A parallel plan computes it before the first row |
| An uncorrelated subquery beside a join by an inequality | 199 | The same |
| `LATERAL` after a comma, joined on a formula | 154 | Without hash joins, and a large other table |
| `LATERAL` after a comma, joined on a column | 2 | With an index, and most methods off |
| A correlation outside a query in `FROM` | 0 | With all costs zero, or a dear `=`: the two conditions are ordered by cost |
| The eighth subquery of a `CASE` | 0 | Never seen |
| A subquery in one that only an inequality ties, two and three levels down | 0 | Never seen |

**Options.**
1. *More guards.* Each has cost a product somewhere, and the table shows that there is no fixed behaviour to reach.
2. *Failures as values,* raised where a row reaches the output. It would end all nine and the guards. But every operator, key and column block needs a rule for them,
   and a failing key of a join has no partner to be dropped by. It belongs with a new engine, if anywhere. Not built.
3. *A rule* (chosen): a view never answers if its rows depend on a failure, and may fail on any row that no `CASE` around the expression guards.

**What was done.** `FailingRowsTest` shows the plan with which PostgreSQL fails for the first six. The last three are refused in a new view, with the remedy.
A view that is live or restored still loads. Overflow does not count, or any `sum(a + b)` in such a place would be refused; nor does what stands in a branch of a `CASE`, or the remedy would be.
The checks of orders went, with about 650 lines.

**What is left.** The refusal knows two forms, and is no proof. Kin of them that PostgreSQL probably answers under every plan still fall under the rule: the groups of a subquery that only an
inequality ties, a correlated subquery behind a formula of the time, and a view that fits only without its guards. Such a view gives an error for a bad row, and never a wrong row.

Option 2 was [built later](carried-failures.md), for subqueries alone. All nine forms now answer.
