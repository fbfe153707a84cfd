# Groups before lookups

**Problem.** Change 08 of `mobile-usage` joins the deduplicated records to their lines, and counts distinct lines by server, segment and day. It took eleven times DuckDB's time, and no earlier work had moved it.
Its profile was flat. Its plan was not: a ranking cannot look anything up, so the records were copied into an index by their own key, with demand, a copy and referrers. Then came the groups behind the `DISTINCT`.
That is three stores of the facts' size, in six stages. Cohorts and users by country, in a throw-away graph of clicks, had the same plan.

**Roofline.** The distinct count must keep each line, server and day, and the result must be written. At 2M base rows that is one scan of 1.4M records, and 1.24M + 0.65M rows written, where 4.9M were.

| Option | |
|---|---|
| Rewrite the normal form, as `GroupsBeforeJoin` does where the groups are stored already | The groups' identity would depend on their aggregates. Adding `max(used_at)` would then build the view anew, and all below it. Not built |
| Let a ranking be the root of lookups | Spares the index, but not the referrers, which would hold its text key. Since built [for a stack that looks up its own key](a-graph-as-dbt-lays-it-out.md), which needs none |
| **Move the facts to the key that they look up,** if a window spreads them by it anyway | Built. One store where there were four. It serves views that show the joined rows, and only where [all lookups go by that key](bugs/ranked-facts-keyed-by-a-dimension.md) |
| **Feed the same accumulators from groups of the facts** | Built: `GroupedFacts`. Each accumulator holds what it held, so only its edge differs |

The facts are grouped by all that the join, the filter and the keys read of them. If each joined row is then one of the values that a `DISTINCT` counts, those need no groups of their own.
The facts' groups are spread by the join's key only if that is known to have many values: the view counts them, or a window is partitioned by it. Otherwise a join to six kinds of event would use six shards.

`FactGrouping` takes this way only for new groups whose aggregates can all be fed so, and only if nothing else needs the index. A later aggregate that needs the facts is fed as written, beside the others.

**Each gain by itself.** Thousands of rows read and written, by `RowCountsTest` at 60,000 rows.

| | Before | After |
|---|--:|--:|
| `mobile-usage` 08, by grouping first | 260; 134 | 84; 43 |
| Its stages | 6 | 3 |
| The first build of `rivers`, by moving its readings to their gauge | 532; 389 | 389; 308 |

At 10M rows on five nodes and 32 quiet cores, 08 took 3.46, 3.23 and 2.96 s before, and 1.42, 1.43 and 1.69 s after. Its backfills fell from 36 core-seconds to 14.

**What it costs.** A second attempt at the layout, in graphs that have such a view. An edit that adds a key of the facts builds their groups again, where the index would have gained a column.

**Wrong guess:** that an outline tells whether live groups are fed this way. It leaves lookups out, so totals by gauge have the same one with and without their join. `rivers` 02 then lost its patch, and read 19 times as much. The fringe tells the two apart.
