# S12: a constant in `GROUP BY` replaced equal constants inside calls

**How it showed.** `SELECT 'America/New_York', to_timestamp(max(day), 'YYYY-MM-DD') ... GROUP BY 1` lost the zone, and `'EQUAL'` beside `= ANY` gave `XX000`.

**Cause.** `Pipeline.resolve` looked constants up among the keys, though some calls need theirs as constants.

**Fix.** A constant stays as it is. None can be missing from a grouping set, since that is refused.

**Test.** A line each in the engine's `queries.sql` and in `like-postgres.sql`. **Cost.** None.
