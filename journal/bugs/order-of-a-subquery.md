# S6: a subquery's `ORDER BY` was dropped under an aggregate or a window

**How it showed.** `(SELECT array_agg(total) FROM (SELECT total FROM orders WHERE customer = c.id ORDER BY total DESC) o)` was not sorted. Nor were
`jsonb_agg`, `row_number() OVER ()` and a `LIMIT` over such a subquery. In a view the order was lost even without the correlation.

**Cause.** These relied on meeting their rows in sequence, which a correlated subquery and a view do not keep.

**Fix.** A bound query carries its `OrderedRows`: its rows with their sort keys, also through filters and projections. A reader that has only this
query in its `FROM`, depends on an order and names none sorts by those keys. A join has no order, as in PostgreSQL.

**Test.** The lines on a subquery's order at the end of the engine's `queries.sql`, as queries and as views.

**Cost.** A query that already met its rows in sequence sorts them a second time. A view stores the keys.

## An order by the time
**How it showed.** Over `ORDER BY now() - at` a view dropped the order, since no store may change every second and a live view cannot be refused.

**Fix.** `TimeOrders` sorts by `at` in place of its age. For any other such order, the planner first checks that the view is acceptable without it,
and then gives the order back and joins the exact time (`ClockedGraph.restoreOrders`).

**Test.** `ClockTest.anOrderThatChangesEverySecondIsFollowed` and the two after it.

**Cost.** A view of the second kind rewrites its rows every second, and is set aside if they are too many. The estimate does not count that. If the age
is another view's column, that view joins the time for all its readers.
