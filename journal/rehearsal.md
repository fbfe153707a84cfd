# Every plan is rehearsed before it is admitted

**Problem.** Five causes of wrong answers were found by reading the planner, and none by 2,200 random cases. It is the shape of the SQL
that is rare, not the data. The user's own SQL is the best test that we will get.

## Choices
- **The real engine, not a model of the dataflow.** A model would be quicker, but would have to follow every new kind of store, and would
  not notice a plan that makes the engine throw. `Sandbox` is the only class that knows how the engine is driven.
- **Each view against its own inputs,** as `verify` does. A tie then leaves one view undecided, and not all below it.
- **A difference counts only if SQL leaves no choice:** no order has ties, and 12 shuffles of the inputs give one answer.
- **Fall back by steps:** without patches, without roll-ups, without recomputing into forks, then without any state, and last with the view
  stored as it is written. If nothing passes, the change is refused, but only if the difference also shows on plain values.

## Drawing rows
The first version drew two thirds of a column's values from the constants that it is compared with. Under `status <> 'x'` that
emptied the graph: in six of `parcels`' changes at most 7 of 12 to 42 views had any rows. Weighting values by how many filters they pass gave 33 or more of 42.
Then a planted bug went unnoticed, as no row had the one amount that the edited filter drops. A quarter of the values now fail a filter that only one version has.
It is still luck: after three draws, `parcels` change 11 has had rows in only 6 of its 43 views, and two small changes of the workloads in none.

## Planted bugs
Each was compiled into the planner alone, and the golden scenarios and 14 edit cases were planned. Of the plans that changed, the first 14 were
rehearsed, and the scenarios among them run under writes against PostgreSQL. "Wrong" is by PostgreSQL, or for an undone fix, by its known cases.

| Bug | Wrong plans | Caught | Then |
|---|--:|--:|---|
| Undone: a FILTER tests another table's column | 2 | 2 | Right plan |
| Undone: a ranking's ties go by formulas | 1 | 1 | Right plan |
| Undone: a sum of doubles or intervals is not watched | 2 | 2 | Refused |
| Undone: a subquery merges 1.5 and 1.500 | 3 | 0 | |
| Undone: -0 as a key shows as 0 | 1 | 0 | |
| A patch takes a filter that is NULL for passed | 3 | 3 | Right plan |
| A patch of an outer join ignores second matches | 3 | 3 | Right plan |
| A patch adds no rows | 13 | 13 | Right plan |
| A join that repeats rows is taken for a filter | 14 | 14 | Right plan |
| An exchanged side loses its unmatched rows | 3 | 3 | Right plan |
| A roll-up ignores its filter | 3 | 3 | Right plan |
| A roll-up keeps only each group's extreme | 5 | 4 | Right plan |
| A total of a live accumulator is not filled | 3 | 3 | Right plan |
| A recomputation retracts nothing | 5 | 5 | Right plan |
| `DISTINCT` is rolled up before a join | 1 | 1 | Right plan |
| `DISTINCT` is grouped before a join | 2 | 2 | Right plan |
| `IS NULL` on any column makes an anti join | 1 | 1 | Right plan |
| Every left join is taken for a lookup | 12 | 12 | 4 right, 8 refused |
| Overlapping branches of a union are merged | 3 | 3 | 1 right, 2 refused |
| `NULLS LAST` is always ignored | 1 | 1 | Refused |

So 18 of 20 bugs were caught, and 76 of 81 wrong plans. That flatters it a little. The first run caught 16: we then added a round of extreme values for
the unwatched sum, and replaced one bug that changed no plan. That run also let the anti join through, though it was caught: no fallback helped, and one draw of plain values
happened not to show it. Twenty are now drawn.

The two that are missed will stay so. Subqueries become joins in the binder, which the plain evaluation shares. And 0 equals -0, so
telling them apart would raise false alarms wherever SQL may show either. The other fixes were not undone: they concern
refusals, reverts, or sums that 28 rows do not reach.

**False alarms:** none in 750 random chains of edits, the 350 queries of `QueriesAsViewsTest`, or 37 queries written to have ties, rounding
and equal values. Those tests now rehearse every plan that they make.

## Cost
On a shared machine at a load of 50 to 70, and warm: 40 to 200 ms for Larkspur's changes, and up to 0.3 s for those of `parcels`.
Three of Larkspur's took 0.4 to 0.6 s while a new accumulator made all 180 views below its groups count as altered. Cold, a first build is cut short at 2 s. It runs while the estimate's samples are gathered. Building the live version by bulk fills took
a quarter of the time, so it is now started empty and written to.

### The search, which ends last
On 32 quiet cores, `larkspur`'s changes wait 1.0 to 1.3 s in all for their rehearsals. Change 07 is 0.6 s of that, and change 10 0.15: small builds whose views stay empty, so that rows are searched for.
The runs on the rows that were found, and on their copies, now go side by side. **That does not show:** 1.04, 1.08 and 1.28 s before, and 1.10, 1.14 and 0.97 after. Most of change 07 is the search itself.

Keeping a view's rows when a draw left its inputs as they were spared 330 of 2,228 evaluations, and was not kept. Two fifths of the search is planning and compiling the same small queries again, which the
operators of ad hoc queries cannot keep. Trying several draws at once would find other rows, and so change what is checked.
