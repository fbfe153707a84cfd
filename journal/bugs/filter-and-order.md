# S8, V17: `FILTER` did not guard an aggregate's order

**How it showed.** `percentile_cont(0.5) WITHIN GROUP (ORDER BY clicks / shown) FILTER (WHERE shown > 0)` divided by zero. So did `mode`, and
`array_agg` with `ORDER BY` or `DISTINCT`.

**Cause.** `GroupAggregator` put only the argument under the filter.

**Fix.** Each sort key that can fail, or that holds a subquery, is computed only for the rows that pass.

**Test.** The lines on `FILTER` at the end of the engine's `queries.sql`.

**Cost.** Two aggregates with one such order and different filters no longer share a sort.
