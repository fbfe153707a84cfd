# What a second workload found

**The problem.** The planner met every bound of Larkspur, but it was written with Larkspur in view. The fuzzer shows that
answers are right; it has no bound for most edits, so it does not show that a plan is the cheapest.

**What was done.** `examples/bramble` was written before reading the planner, with 27 changes and a bound for each.
After that, 44 single edits of its graph were planned, and not run.

**Answers.** No read differed from PostgreSQL, on 3 nodes: at 200,000 rows with reads checked during each change, and at
2 million rows and 10,000 changes/s with the end checked (worst lag 0.75 s; that run was before the fixes below).

**Plans.** 6 of the 27 were dearer than their bound. Three of those, and five findings from the single edits, were fixed:

| Edit | Was | Fix |
|---|---|---|
| `NOT EXISTS` as `LEFT JOIN ... IS NULL` | green | `AntiJoins` |
| `COUNT(x)` for `COUNT(*)` under `x > 3` | backfill | The count asks the filter |
| `x <= 4` for `x < 5` in an aggregate or key | backfill | One spelling |
| The sides of a full join exchanged | green | Ordered by shape |
| A third branch of a `UNION` | green | The chain is flattened |
| A key dropped that came from a lookup | green | Roll-ups ignore lookups |
| A join split by a predicate | an index for each half | The halves filter the live index |
| Day to month above `SUM(n) FILTER (WHERE key ...)` | the reader was filled again | `Pivot` |

**Choices, reasoned and not measured.**

- Rewriting every `LEFT JOIN ... IS NULL` would make a split on that test, or adding it as a filter, green. So only a
  view's own join is rewritten, and only if nothing reads its right side. The price: moving just that join into a view
  of its own is now green. For the same reason a left join with a filter that rejects NULL is not made an inner one.
- Any narrowed filter could keep the wider index, and write nothing. But the index would then hold dead rows for good.
  So only new and unchanged views share one.
- A full join could always index both sides, which would let change 22 be patched. It would double the state of every
  full join of groups, and make each new aggregate rebuild an index. It was left as it is; [a later change](joins-as-filters.md) found a third way.

**A wrong guess.** The first `founder_history` ran its correlated subqueries for every buyer. Shunt kept up, but
PostgreSQL, which has no index there, scans once for each buyer. The view now covers under 1% of them.
