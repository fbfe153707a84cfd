# Several edits at once, long lists and chains, and the premises that were left

## A filter and a coarser grouping
This was green, and [we had reasoned](edits-and-premises.md) that a patch could retract a row that the roll-up had not yet
given. That was no obstacle: stores keep signed counts for forks already. Rolled up, the old groups are the sum of their old
edges under the coarser key, which is all that a patch asks of a fork. So the new groups get the roll-up, the patch, and
the old edges negated. The input is still scanned, but only the rows that differ are aggregated. **We did not time it**, and
where the old groups are nearly as many as the rows it can hardly beat a second copy.

## Ties in join order
A new inner join or `NOT IN` on Larkspur's `stg_shipments` left 4 views green. Printing the normal forms showed why. A reader
joined two groups of one grain, of which one also looks something up. Their outlines were equal, so the shape broke the tie,
and the new join changed the shape. Identities now have a *fringe* between the two: what is joined here, each by its outline.
Five such edits left 0, 4, 2, 4 and 0 views green before, and none after. Putting lookups into the outline was not tried, as a
new lookup would then hide a store's predecessor.

## NOT IN
Its test for NULLs was a `BOOL_OR` in which the prover saw nothing. It is now two counts. Where neither side can be NULL the
test falls away, and so does the one row that was joined for it. What is left is the normal form of `NOT EXISTS`.

## Lists and chains
- Each row of a `VALUES` list is an edge, and old and new edges were tried in pairs: going from 5,000 to 30,000 rows took over 60 s.
  Constant edges now meet by hash, and it takes 2.3 s. A list has one shape, so its readers are patched by the rows that differ.
- We planned 16 chains of 40 steps, as views and as CTEs. The binder refuses the CTEs that double. Of the views, three
  stalled: two of groupings whose keys were written out over the rows, and one of `UNION`s that were flattened. We had meant to refuse
  them. But both rewrites are optional, so they now decline beyond a size, and each chain plans in about 2 s from cold. There is no
  general limit behind that, so another such chain may exist.

## Bugs found on the way
- **The one failing seed in 700 looked like the oracle's fault, and we think it was Shunt's.** An ad hoc query fails as soon as it
  names a failing view, but the branches of a `UNION ALL` were built one by one. So an error of the first came before the second's
  failing input, and with a `LIMIT` there was no error at all. The seed was not kept, so we reproduced the symptom by hand. The oracle is unchanged.
- Renaming a column that a source writes made the source fill it with its default from then on, without a word. A source now
  notes the columns' names with its position, and stops.
- The estimate threw on a store in which one key was the beginning of many others.
- An anti join was taken to keep at least 5% of its rows, which made removing a join 7 times too dear in `ChangedJoinsTest`. It is now 1%.
  That is a better guess and no more. Groups that are computed again are still all taken to differ: 28,138 rows for 414 there.

## Premises
We went through the conditions of `reuse` and `normalize` that the mutation run did not notice, and wrote some 45 plans and 30
laws. None found a wrong answer. Two conditions were redundant, and went.

| Forced conditions that a test without a database noticed | Before | After |
|---|--:|--:|
| `reuse` | 372 of 585 | 419 of 604 |
| `normalize` | 434 of 579 | 479 of 603 |

Some premises change only answers. We took twelve of those out by hand, ten of `SideExchange` and two of the new roll-up, and ran
the scenarios against PostgreSQL. Eight were caught, and the other four after further cases. The table does not count the last six plans. Our first tries
missed because the join order put the edited join last, where no side is exchanged. `isNullWithoutRow` is reached through a view
that is large enough to be stored.

That left some eight premises for which we had found no SQL. They and others [have tests now](last-premises.md), which also says what has none.

**Left as it is.** Inlining a view that can fail under a filter makes it fail for fewer rows, so it is another check and needs its scan.
A ranking by a redefined value is green, as every row may move.

## Runs
At 0a36e33, 1,000 seeds from 700,000 swapped in 10,452 edits with **no mismatch**, through 1,845 failovers. The new roll-up fired 43
times, and 20 more in a run that drew mostly such edits. 16 harmless changes were not metadata.

`PlannerBenchmark`, at a load of 30 to 40 on 32 cores: 91 to 164 ms for each of Larkspur's changes once warm, and 1.6 to 1.9 s with 5,043 views.
