# S5, S6, S7, S10: the fixes had some views of the time refused

**How it showed.** Of 1,517 drawn views of the time that `40f579d` accepts, 54 were refused with "would rewrite stored rows every second".
One that is live would have stopped every later `apply`. Most had an aggregate over a subquery with `ORDER BY now() - at`. The others had a
nested or `LATERAL` subquery over another view's column or filter that changes every second, or `json ->>` behind a left join on the time.

**Cause.** The fixes store more: a subquery's sort keys, the outer values of a subquery, a check. The binder held back where it saw the time, but
it cannot see into other views, nor tell which uses of the time a store can follow.

**Fix.** The binder no longer guesses. Where the planner would refuse, `Concessions` takes the first view that needs the stores in question, and
gives up, in turn, its guards on subqueries, its checks of `json ->>`, and its subqueries' order. That leaves the view as it was before those fixes.
So the guards now also hold in views of the time that can store them, and a condition on the time guards a function in `FROM` that can fail.
A subquery's order also passes through a query that has subqueries of its own, where it was lost.

**Tests.** `ClockTest.aConditionThatChangesEverySecondIsKeptOutOfTheStores` and `onlyTheViewThatCannotStoreItsOrderLosesIt`, three lines of
`FailingRowsTest.ANSWERING`, and the last two of the engine's `queries.sql`.

**Since then** [the order is always followed](order-of-a-subquery.md#an-order-by-the-time), and [the time guards a join's key](filters-came-too-late.md#subqueries-that-no-row-uses-and-keys-behind-the-time).

**Cost.** A graph that needs a concession is bound and planned a few more times at each change. A view of the time with such a guard joins the
clock, and is built again on upgrade.
