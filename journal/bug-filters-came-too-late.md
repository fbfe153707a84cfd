# S7, V14, S10: a view failed on rows that nothing uses

**How it showed.** `FROM events, jsonb_array_elements(payload) WHERE kind = 'cart'` failed on a row of another kind, as did the key of a
`LEFT JOIN`. A join in the `WHERE` came after `unnest`, which then worked through a product. A subquery inside another raised "more than one row"
for a row that no outer row asks for.

**Cause.** The normal form is built from the bottom up, and an operator's checks were made before the filter above it was seen. A correlated
subquery was computed for all its rows.

**Fix.** `EarlyFilters` moves a condition below a set-returning function, and below an outer join, a grouping, a window or a set operation under which
something can fail. Other conditions stay, so that editing them still touches no store. `Lifter` joins a subquery with the outer values first, if
it takes the value of another. `LateralInputs` applies a `WHERE` to the values for which a `LATERAL` subquery is computed, in queries too.

**Left.** A condition on the time [guards only functions and subqueries](bug-views-of-the-time-refused.md). A subquery that is not correlated, or that stands in a `CASE`, is still computed when no row uses it.

**Test.** `FailingRowsTest`, and `where-guards-a-function-in-from.sql`.

**Cost.** Editing a condition that is moved is a patch, where it touched no row. A nested subquery stores the distinct outer values.
