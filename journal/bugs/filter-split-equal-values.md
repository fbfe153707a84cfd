# A query's filter told equal values apart before they met

**Found by** comparing views with ad hoc queries on random SQL, while [forcing the planner's conditions](../forcing-conditions.md).

**How it showed.** `SELECT * FROM (SELECT INTERVAL '1 day' AS v EXCEPT SELECT INTERVAL '24 hours') q WHERE extract(day FROM v) = 1` gave a row, where PostgreSQL and a view give none.
So did `1` and `1.0` under a test of their text. Over `GROUP BY`, such a filter counted only a part of a group. A rehearsal or `verify` would have called the right view wrong.

**Cause.** `PushDownFilters` moved any filter on the keys below a set operation or a grouping. Only for windows did it ask whether equal keys look alike.

**Fix.** If they need not, a filter moves only if it does no more than compare them.

**Test.** The last two of `queries.sql` about set operations, against PostgreSQL, and `PushDownFiltersTest.splitsNoGroupOfEqualValuesThatLookDifferent`.

**Cost.** A query that filters its groups by a formula of a double, an interval or an unscaled `NUMERIC` computes all groups first, as a view does. It fails if one of those does.
