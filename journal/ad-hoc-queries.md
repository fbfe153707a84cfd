# Ad-hoc queries run on one node, and never spill

*Aggregates and top-N have since [moved to the shards](queries-on-the-shards.md), and memory is [counted in full](supervising-queries.md).*

A client may run any SELECT that a view may hold. The shards can only filter, project and join rows that already lie
together, so something has to do the rest. All choices here were reasoned; none was raced against its alternative.

**One node, bounded memory.** A distributed executor would be a second exchange beside the engine's, with its own
failures, for a job that views already do better. So the node that was asked pulls rows through ordinary operators.
All its queries share a fifth of the heap. One that needs more fails with `53200` and is told to become a view.
Spilling was left out because it would compete with checkpoints for the disk. (Only [verify and diff](verify-and-diff.md) spill.)
The price: `COUNT(*)` over a large table
sends one empty row for each row to that node.

**Joins without statistics.** Always hashing the right input fails `small JOIN large` for memory. The join reads both
inputs in step and hashes the one that ends first, which holds at most twice the smaller. If the left input ends within
32 rows, its keys go to the right as an IN list, so an order with its customer is two lookups and no scan.

**What may fail stays put.** PostgreSQL sinks `10 / y > 1` into a scan, and fails there on rows that a join would have
dropped; which rows depends on its plan. We cannot copy its plan, so we take the side on which no query that works there
breaks here: such a predicate moves only past projections and UNION ALL, and a conjunct's failure counts only if no
other conjunct rejects the row. There are two exceptions. A join whose only equality can fail (`a.k + 1 = b.k`) hashes
by it, as the alternative is a cross join. And a failing column of a subquery in FROM is computed before the join above
it, where PostgreSQL may put it off. The price is that `x + 1 > 5`, which can overflow, waits until after
the joins. Next to a scan it does run on the shards, which pass on the rows where it holds or fails.

**How we know.** 5,000 seeds of `RandomQueriesTest` (40,000 queries, each on three states of the data) agreed with
PostgreSQL on the first run. That was suspicious, so we broke a rule on purpose, sinking the left-only part of an anti
join's condition. 2 of 500 seeds noticed: the test can fail, but a rare shape needs a long run, not the 150 seeds of `./check`.

**The memory estimate was wrong at first.** We compared it with the heap after a collection, for eight queries over
500,000 rows. `MAX` of long texts held 976 MB and had counted 144, because a group's running value was not counted, and
INTERSECT was 8% under. With both mended, the count is between 1.06 and 2.3 times the real use. DISTINCT and INTERSECT
come closest to it, and sorts are furthest.
