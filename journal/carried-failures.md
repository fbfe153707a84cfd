# A subquery carries its failure to the row that uses it

**The problem.** [Guards](bugs/filters-came-too-late.md) keep a subquery from the rows that nothing uses, but only along equalities. Each further guard had cost a product, so [a rule](which-rows-may-fail.md) allowed the rest to fail.
PostgreSQL 15 with its default settings answers all nine forms that were left, as `FailingRowsTest` shows.

**Options.**
1. *Decide on read:* when a check holds a row, evaluate the view again to see whether it matters. No state changes, but each such read costs the whole view, and changelogs and migrations go by the checks too. Not built.
2. *Follow each failing row up through all operators.* Two failures can hide each other, and it would answer where PostgreSQL always fails, as for a group that a join drops. Not built.
3. *Carry the error of a subquery as a value* (chosen). PostgreSQL too evaluates a subquery for one outer row at a time. The subquery becomes one that cannot fail, and one more for each place where it could,
   which gives that outer row's error. `unless_failed(error, value)` is then a formula like any other. No operator or store had to change.

**Where.** Only where a subquery can fail on bad input and its guard falls short (`Carrying`), so other views keep their plans. If carrying might make a product, the view keeps all its guards.
The function is new, so below feature level 5 nothing changes. The text is planned again when the level is raised.

**Wrong guesses,** each found by drawing views and counting the rows that they touch with and without the change:

| We tried | What happened | So |
|---|---|---|
| To carry every failure, and drop the guards | Eight cases of `JoinsOnKeysTest` worked through a product: a carried value is no longer a plain key | `CarriedKeys` declines |
| To drop the conditions of a `CASE` with the guards | A subquery tied by `<` was computed for all outer rows: 73,524 rows touched for 4,971 | They still narrow it |
| To carry a subquery that refers to a grandparent | 116 million rows for 8,701 | Declined, as are those within a `LATERAL` one |
| To ask by a count whether an outer key has a row to meet | Each write to the inner table reached all outer rows: 954 for 16 | Only a change of the answer goes on |
| To put the error as a condition on a check | The check shared the view's index, and read all of it for each write: 905 for 7 | The failing side is stored by itself |
| To carry in every query in `FROM` or `WITH` | An independent test (model-run) found that putting a view into a `WITH` query was no longer metadata | Only where that query is joined |
| To carry a failure of the subquery's own key, as in `ref::int = o.id` | The same test found that one bad row then reached all of 2 million outer rows, and the view was set aside | Declined where an error loses its tie to the outer row |
| To wrap each aggregate of an `IN` by itself | A match decided it, although the searched rows fail | The whole `IN` is wrapped |

**Numbers.** We drew 533 views with subqueries, and ran each on six sets of rows with a bad value, against PostgreSQL with its default settings. 85 carry a failure.
Runs in which a view fails, although PostgreSQL answers, went from 359 to 309. Of the 118 views that still do so, 113 keep their guards. In one run a view began to fail.
None answers where its rows depend on the failure. In four more runs than before, one answers where PostgreSQL's plan fails, and gives what that does with any of nine values in the bad one's place.
Before the two finds of the independent test were mended, other drawn views went from 389 to 262.

**Costs.**
- Each place has a store of groups, which is empty while nothing fails, and a lookup. What can fail is evaluated up to three times.
- Beside a join without a key, a subquery that does fail makes the check work through the pairs of its rows, which are all pairs if it is uncorrelated. A large view is then set aside, where it gave the error.
- A subquery without a key scans its table's index once more for each write.
- To extract such a `WITH` query into a view of its own builds it again, where it was metadata: that view fails for more rows. No view of the shipped workloads carries a failure, and their changes keep their classes.
- `shunt verify` runs the text as a query, which can still fail for a `LATERAL` subquery before a join where the view answers.

**Two of these are regressions,** which an independent test (model-run) found and which we kept. With a coarse key, an inequality or a range join, one bad row among 1 to 2 million outer rows delayed other views by 1.4 to 5.1 s,
where the view had given its error in 0.4 s. And the extraction above had been metadata. `oneBadRowDoesNotReachAllOuterRowsOfItsTenant` and `toExtractAJoinedWithQueryTouchesNoRow` are expected to fail.
