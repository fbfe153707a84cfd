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

**Left.** A guard that changes every second is [given up](bug-views-of-the-time-refused.md), as following it would look at every row each second.
So is a fifth guard in one `SELECT` that is itself a subquery's value, and one whose outer rows take over 200 operators to write out.

**Wrong guess.** We took a guard's second reading of the outer rows to be cheap. Those hold the earlier subqueries, so 14 in one `WHERE` made a view too large to
load. Hence those bounds, and a view that is too large only with its guards is bound without them.

**Tests.** `FailingRowsTest`, and the lines on failing subqueries in the engine's `queries.sql`.

**Cost.** A correlated subquery that can fail, if only by overflow, stores its input by key and the distinct outer values. An uncorrelated one stores a count of
the outer rows. A view with such a key and a condition on the time joins the clock. All these are built again on upgrade.
