# Fork, then compare

**Problem.** An independent study (model-run) planned the git histories of seven public dbt and SQL projects. Their edits built 9,092 stores of views that nobody had edited, and 697 of edited ones.
A reader was patched only if its input was a fork, and a store was a fork only if rules guessed that few of its rows would differ. They guessed from outlines, which change just when a formula above does.

## The design
A fork ends as the sum of its new edges, whatever the old ones meant. So any pairing is right, and nothing needs a proof.

| Old and new edges | The fork gets |
|---|---|
| Read the same stores, or their forks | One scan, of which only the rows that differ are sent |
| Read other stores | All the new rows, less a scan of its origin. They cancel in the sort |

`Predecessors` pairs stores by view, shape and the **provenance** of their keys, which is the base columns whose values reach them. Columns and accumulators are paired in the same way.
`ForkChoice` then follows the samples, and admission plans again without the forks in which most rows differ.

Gone are `Resemblance`, the rule for renumbered windows, and the comparison of outlines in `Predecessor`.
We also deleted the rule against patching a reader whose looked-up groups are built anew, and had to restore it: a view whose store always failed could no longer be redefined.
Nor is a new formula over the time compared: the estimate took the fork to change as seldom as its origin, and admitted a view that cannot be kept fresh.

## Stores that edits build
We do not have those histories, so `HardGraph` draws graphs like them: chains of CTEs, wide unions, rankings, and joins of up to ten sides without keys. At 500 views it has 3,167 stores, where the largest real graph had 3,127.
The counts are for 22 edits of 11 kinds near the roots of two graphs of 48 views, and only of unedited views. Each line includes those above it.

| | Built from nothing | Forked, with a scan | Forked, without |
|---|--:|--:|--:|
| `c1ad8fcb` | 2,189 | 148 | 882 |
| Pairing by provenance, and new formulas compared | 723 | 385 | 2,177 |
| Keys of indexes in their live order | 474 | 281 | 2,428 |
| Joins in their live order | 391 | 251 | 2,537 |
| As landed, with the day's other changes | 424 | 262 | 2,493 |

In the graph of 500 views, one new formula for a key built 667, and now 81. The same factors would leave 1,100 to 1,800 of the 9,092, so the goal of 1,000 is not shown.

What is left:
- **Another width.** Rankings and indexes store the columns beneath a formula. If a new formula reads one more, each store that carries it is built again, down to the next groups. This is most of it.
- **A store that nothing reads** is built rather than computed into a fork.
- **Joins** whose sources the edit changes.

**What failed.** We first took the live join that was *most* like the wanted one. That built 877 stores, and so more than leaving joins alone. An index is shared by all its readers, so one wrong match widens it, and all above it.
Only equal counts of sources are now believed. Sets of sources did worse than counts (957), as a table is often joined twice. For the keys of groups, outlines misled: they change places in a join of a view with itself.

Not built: letting an edited store inherit its predecessor's outline. All below would then look as it does after a new filter. But identities would depend on history, and the last release would not read them alike.

### Guesses that were wrong
We had blamed other widths for most of what is left. But `abs(amount)` for `amount`, which changes no width, also built 9 to 18 stores. A list of each store that was built, beside those that its view lost, showed the causes.
The counts are for 33 edits of 11 kinds in three graphs of 48 views, and of unedited views only. Each line includes those above it.

| | Built from nothing | Forked or widened, with a scan | Forked, without |
|---|--:|--:|--:|
| With [further columns](further-columns.md) | 617 | 428 | 5,037 |
| Readers of a wider store are patched | 594 | 463 | 5,049 |
| A window on a stack is known by the stack's store, and a sort key's precision is no part of a ranking's shape | 538 | 448 | 5,110 |
| Columns that a live join equates count as alike (`EquatedColumns`), and the shortest ranking no longer passes for the nearest | 336 | 434 | 5,340 |
| A join that hangs on the key of another is tried on both its sides | 300 | 397 | 5,397 |

The pairs in one line were not counted apart. All five come from one thing: a formula changes every hash below it, and so which of two equal columns stands for both.

Applied to the real histories, both factors together would leave about 900 of the 9,092. That is an extrapolation from drawn graphs, and no count.
Of the 300, 192 have other columns than the store that they replace, 69 are the copies and demand of those, 18 are rankings without a key whose tie-breakers changed, 17 are built because no reader would gain by a fork, and 4 found no predecessor.

Two designs remain, and neither was built:
- **A column that is NULL wherever no reader can tell.** If a new formula `f(a, b)` needs `b`, store `b` only where `f(a, b)` differs from `f(a, NULL)`. A fork gains a column of NULLs for nothing, and is patched
  by the rows that differ. It needs no key, and would serve about a fifth of the 300.
- **An outline that formulas do not change,** such as the base columns of a store's keys. It would remove the cause and not the symptoms, but changes the identity of every stored thing.

## Where forking and building cross
`ForkBenchmark` moves a share of 400,000 rows to other groups, above more groups and a ranking. It is one run in memory on a busy machine, without replicas, which favours building.

| Rows that move | One scan: read, written, processor seconds | Other inputs | Built anew |
|--:|--:|--:|--:|
| 1% | 0.46M, 0.02M, 0.44 | 1.26M, 0.02M, 0.34 | 1.60M, 1.17M, 0.2-0.6 |
| 10% | 0.96M, 0.24M, 0.46 | 1.76M, 0.24M, 0.48 | the same |
| 25% | 2.27M, 0.59M, 1.36 | 3.07M, 0.59M, 0.65 | |
| 50% | 3.70M, 1.17M, 2.74 | 4.47M, 1.17M, 0.79 | |
| 100% | 3.95M, 2.34M, 2.58 | 4.76M, 2.34M, 1.02 | |

They cross at half of the rows by what is written, at a tenth to a fifth by what is read, and at a tenth or less by processor time. We had expected a third.
The count of steps alone kept two of the three forks at 50%. So a fork that is fed over half a build's rows now counts as at least one and a half builds, and the choice turns between 10% and 25%.

A fork is kept unless it is fed over a fifth of a build's rows, and loses even with what its readers gain. The second plan is made only if it saves 15% of all the work, or if a store's own sample shows that a quarter of it differs.
These thresholds were set on our examples, and on no other graph.

- *Trusting the count of steps alone* made seven changes of the examples dearer. It overcounts a patch's scan, and takes every reader of a small changed store to change.
- *Where old and new rows come from different stores,* their samples share no row. `SampleDistance` then sees only gross differences, and the fork is kept otherwise. So an edit that changes a third of such a store's rows can take two to three times as long as a build. Budgets still assume that all differs.
- *Not built:* choosing in the engine, when a backfill's sorted rows can be compared with its origin's. That would be exact, and need no second plan. All shards would have to agree for the forks below.

| `RowCountsTest`, 60,000 rows | Read, before and after | Written |
|---|--:|--:|
| `bramble` 25 | 85,123; 55,819 | 27,035; 24,634 |
| `bramble` 27 | 53,428; 55,952 | 21,510; 18,659 |
| `larkspur` 12 | 188,695; 126,802 | 29,209; 28,185 |
| `mobile-usage` 04 | 389,189; 296,073 | 35,596; **81,381** |
| `mobile-usage` 05 | 76,984; 69,017 | 33,651; 28,700 |
| `parcels` 11 | 250,081; 226,518 | 39,553; 39,554 |
| `rivers` 04 | 144,303; 92,674 | 87,351; 70,780 |
| `subscriptions` 01 | 45,511; 45,407 | 1,913; **3,609** |
| `subscriptions` 06 | 220,787; 189,811 | 209,206; 142,318 |

The others moved by under 10%. `mobile-usage` 04 now builds its sessions anew, and `subscriptions` 01 a few small groups. We did not time either.

## Planning
An edit near the root of the 500 views, warm, in seconds of one thread on a busy machine:

| | A filter | A formula for a key |
|---|--:|--:|
| `c1ad8fcb` (wall clock) | 16-25 | 29-31 |
| Now | 6.5-7.6 | 9.2-11.3 |

Of the first, 46% proved again that a join's key is not NULL, for each candidate. The rest of the gain is from not searching for a join that is live, and from remembering proofs and snowflakes. We did not time these apart.
Laying out is still 59%, and placing 35%, which is done twice if a fork turns out to have no patched reader. All views that share a table with the edit are still laid out, and usually twice.

From `apply` to live, the same formula took 72 s and now 34 s, on one node with empty tables. Each was one run while the machine had twice as many threads as cores; the node's processor time was 111 s and 88 s.
**The goal of 3 s is missed by far.** Of the 34 s, 15 are planning, 12 the epochs of backfills that have no rows but follow one another, and 2 each the estimate and the checks.
[Laying out only what an edit reaches](what-an-edit-reaches.md#reaching-by-stores-and-not-by-tables) and [cheaper stages](short-stages.md) came later, and do not reach it either.

## Tests
`RandomEditsTest` ran 120 new chains of 12 edits without a wrong answer. It computed groups, indexes and rankings again into forks in 55, 62 and 9 plans, with 14, 21 and 2 failovers among those.
`HardGraphTest` compares series of edits with PostgreSQL, and fails over between all ranges.
