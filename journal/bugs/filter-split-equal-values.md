# A query's filter told equal values apart before they met

**Found by** comparing views with ad hoc queries on random SQL, while [forcing the planner's conditions](../forcing-conditions.md).

**How it showed.** `SELECT * FROM (SELECT INTERVAL '1 day' AS v EXCEPT SELECT INTERVAL '24 hours') q WHERE extract(day FROM v) = 1` gave a row, where PostgreSQL and a view give none.
So did `1` and `1.0` under a test of their text. Over `GROUP BY`, such a filter counted only a part of a group. A rehearsal or `verify` would have called the right view wrong.

**Cause.** `PushDownFilters` moved any filter on the keys below a set operation or a grouping. Only for windows did it ask whether equal keys look alike.

**Fix.** If they need not, a filter moves only if it gives equal keys one result, as comparisons, sums and rounding do. The first fix allowed comparisons alone. `k LIKE '2%'` on a `CHAR(3)`
or `k > 1.5` on a `REAL` then no longer kept another group from failing, as it does in PostgreSQL.

**Test.** Six of `queries.sql`, from "A filter that tells 1 from 1.0" on, against PostgreSQL, and `PushDownFiltersTest.splitsNoGroupOfEqualValuesThatLookDifferent`.

**Cost.** A query that filters its groups by another formula of such a key, such as its text, a quotient or a field of a `JSONB`, computes all groups first, as a view does. It fails if one of those does.
