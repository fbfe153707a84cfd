# Join order and keys without statistics

*Joins and their indexes have since been [shared among views](sharing-joins.md), which changed the layouts and counts below.*

**Problem.** A join is computed over two stores that share a partitioning, so every other side, and every result but the
last, is copied into an index. Those copies are most of the steady work: with 5,000 inserts on 300,000 rows of Larkspur,
174,000 of 270,000 derived rows written went to indexes.

**Join order** is a function of the normal form alone. Following the order as written would make a reordering cost a
rebuild, and statistics would make an unrelated change cost one. Keys stand in for sizes: the tips of a snowflake are
joined first. Our first order let an aggregate through each dimension in turn. Joining tables before aggregates, together
with feeding a group by one join, took Larkspur from 127 indexes and 305 inputs to 111 and 273.

**Groups** are spread by their keys that are not periods, and ordered by period. `lane_daily` is then joined to lanes as
it is stored, and rolled up to months within a shard. We considered letting readers vote on the key, but two stores must
agree for a join, and one rule for all agrees more often. That was reasoned, not measured.

**Inputs over one join** pass on the same columns, so that the engine joins once. That cut 171 joins to 131, and operator
rows an epoch from 487,000 to 415,000. The change in CPU time was within the noise of a busy machine.

**Not done.** A view that ends in a join is found by the join's key. A lookup by another key, such as an invoice's id in
`invoiced_shipments`, asks every shard. An index by each view's key would mend that, but would add a copy to each such view
and turn extracting one into a backfill. The best remaining saving looks like a join of several stores on one key, which
would do away with the chains of indexes under wide views. We [made indexes cheaper](cost-of-live-writes.md) instead.
