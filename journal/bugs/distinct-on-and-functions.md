# S3, V10: `DISTINCT ON` with a set-returning function lost rows

**How it showed.** `SELECT DISTINCT ON (customer) customer, unnest(tags) ... ORDER BY customer, placed DESC` gave one tag, and not all tags of the latest order.

**Cause.** The binder made the function's rows before it picked the first of each group.

**Fix.** It picks first, as PostgreSQL does, if there is an `ORDER BY` and no function is among the keys. Windows still see all rows.

**Test.** The lines on `DISTINCT ON` at the end of the engine's `queries.sql`, as queries and as views. **Cost.** None.
