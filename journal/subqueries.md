# Turning subqueries into joins

**Problem.** The engine keeps joins and aggregates up to date, and has no operator that runs a query for each row. So
every subquery must become those, with SQL's rules for NULL intact, and in a shape where one change touches few rows.

**Options.** These were weighed by reasoning about the plans. Their upkeep was not timed.

1. *A pattern for each common form, refusing the rest.* Small, but which queries work would be hard to explain.
2. *Always join with the domain*, the distinct outer values, as in Neumann and Kemper's "Unnesting Arbitrary Queries".
   It handles everything, but reads the outer query twice and stores two more operators for even the plainest `EXISTS`.
3. *Lift conditions as far as they go, and use the domain only where one is stuck.* Chosen: see `Lifter`. Equalities pass
   a grouping or a `LIMIT` by becoming its keys.

**Shapes chosen for upkeep.**

| SQL | Plan | Why |
|---|---|---|
| `EXISTS` or `IN` as a condition | semi or anti join | |
| `EXISTS` as a value, or uncorrelated | join with `BOOL_OR(TRUE)` | A count would change, and touch the outer rows, with every inner row. |
| `x NOT IN (y ...)` | anti join on `x = y`, and `BOOL_OR(y IS NULL)` | The textbook condition, `x = y OR x IS NULL OR y IS NULL`, has no key. One aggregate tells empty, has a NULL, and has none apart. |
| `x < ANY (y ...)` | `x < MAX(y)` | No join on an inequality. |
| a correlated aggregate | left join with the groups, and `COALESCE` on counts | A missing group counts 0, not NULL. |
| any other scalar | `COUNT` and `MIN`, checked by `SINGLE_VALUE` | The error belongs to the outer rows that use the value. |

**Known costs.** `NOT IN` keeps its NULL check even on columns declared NOT NULL. For several columns that check is a join
without a key. A scalar lookup by primary key still groups the inner table, although it can match only one row.

**How it is checked.** `TpchTest` asserts that in all 22 queries each join has an equality or a single-row side, and that
the answers are PostgreSQL's. `SubqueryFuzzTest` draws nested and lateral subqueries through joins, groups, windows, limits
and set operations. It runs 1,500 by default; 20,000 seeds passed once. Four bugs put in on purpose (no `COALESCE` on counts, no NULL check in
`NOT IN`, `=` on the domain, and the domain taken from one side of a full join) were each caught by seed 65 or earlier.
`QueriesAsViewsTest` keeps the same queries as views, through the planner and the engine, while rows change: 200 by
default, and 5,000 passed once.

**The one disagreement was PostgreSQL's.** Seed 1735 reduces to this, on the test's tables:

```sql
SELECT id, a NOT IN (SELECT DISTINCT coalesce(p, 1)
                     FROM (SELECT count(*) OVER (PARTITION BY c) FROM u) x (p) WHERE p = t.id) FROM t
```

For `id` 4 the subquery is empty, as no count is 4, so the answer is true. PostgreSQL 15.18 says NULL, and says true once
`OFFSET 0`, which removes no row, is added to the innermost query. Its plan has turned `p = t.id` into the window's "run
condition". We suspect that it then reuses the first outer row's groups, but did not confirm that. The generator now adds
`OFFSET 0` to its window queries. The seeds, and the plans that Shunt makes for them, are the same as before.

That change was checked separately. With `enable_hashagg` off, or `WHERE id = 4` added, PostgreSQL gives the right answer to
the same text, so it contradicts itself. Of the first 5,000 seeds, 1,656 gained an `OFFSET 0`. For all of them Shunt binds
the old and the new text to equal relations, and PostgreSQL can plan both, so no case was lost. Its two answers differ at
seeds 1735 and 1976, and Shunt's answer to the old text is PostgreSQL's to the new.
