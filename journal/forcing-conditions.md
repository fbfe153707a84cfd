# A premise is shown by wrong rows

**Problem.** PIT's mutation run left 804 of the first 1,528 forced conditions unnoticed, where it had [once left 419 of 1,970](last-premises.md). It needed
hours. And "noticed" meant only that a golden plan's text changed, which does not tell a premise from a choice of cost.

## Why the count rose
**Wrong guesses:** that splitting the modules had lost a test, or that lookups had taken the old cases off their paths. `EdgePremisesTest` still ran, and the old rules are noticed as often as before.
The profile named three test classes. `reuse`, `normalize` and `layout` have since about doubled, and the new code's tests went to others, such as
`FailingRowsTest` and `ClockTest`. PIT on a sample of classes, at `8c36e1e0`:

| Classes | Forced | Unnoticed |
|---|--:|--:|
| Nine that the earlier run had too, such as `SideExchange`, `RollUp` and `Joins` | 368 | 62 (17%) |
| Seven newer ones, such as `PendingConditions`, `EarlyFilters` and `TimeOrders` | 468 | 378 (81%) |

## Options
| Option | Result |
|---|---|
| Give PIT the other tests | Not tried. They need PostgreSQL, and `ScenarioTest` alone takes 80 s. Without them, 836 mutants took 4.5 minutes on three threads |
| Read the survivors | Each earlier reading missed some |
| **One program with a switch in each condition, whose changed plans are carried out** | Chosen. 5,310 mutants take 3.6 minutes on five cores |

`scripts/premises` loads the planner with every conditional jump, returned test and predicate passed through a switch. Unlike the PIT profile, which it replaces, it also forces `<` and `>`, and covers `wiring`.
It plans a chain of edits once, and notes which switches would matter. It then plans the chain with each of those forced, and runs every plan that differs on made-up rows.
A chain that then gives wrong rows is that mutant's **witness**. `WitnessesTest` keeps 130 of them, and takes 6 s.

| Where witnesses came from, in the order tried (`reuse`, `normalize`, `layout`) | Chains | Mutants that first gave wrong rows |
|---|--:|--:|
| Golden plans and laws | 505 | 484 |
| The graphs of other tests | 535 | 53 |
| The edit fuzzer's model | about 300 | 17 |
| Templates of SQL with choices, aimed at the survivors, and edited by changing a choice | 6,000 | 81, of which 71 in the first 400 |
| Cases written for one surviving condition each, with their variants | about 400 | 91 |

Random cases dry up fast. The templates were a throwaway script, and are not kept.

## Counts
Each mutant is counted under the worst that it did, from left to right.

| Package | Mutants | Wrong rows, or the engine fails (before the witnesses) | Another plan with right rows | Only no plan, or a costlier one | Never another plan | Never reached |
|---|--:|--:|--:|--:|--:|--:|
| `reuse` | 1,318 | 182 (146) | 375 | 384 | 255 | 122 |
| `normalize` | 1,490 | 376 (210) | 444 | 344 | 110 | 216 |
| `layout` | 1,280 | 218 (154) | 529 | 237 | 160 | 136 |
| `form` | 674 | 158 (139) | 297 | 125 | 46 | 48 |
| `wiring` | 548 | 116 (94) | 121 | 193 | 29 | 89 |

A condition has two mutants, of which one usually just makes the planner decline. A mutant that keeps passing is tried less often, so counts vary by a few between runs.
A chain that uses the time never gives the same plan twice, which inflates "another plan".

With nothing forced, about 11,000 valid random chains showed no wrong plan. They did show [a wrong ad hoc query](bugs/filter-split-equal-values.md).

## The conditions without a witness
We read `reuse`, `normalize` and `layout` whole beside the report, but not `form` or `wiring`. What follows is argued, and not measured. No condition was deleted.

| Conditions | Why forcing them gives no wrong rows |
|---|---|
| `Alignment`, `Predecessor`, `Resemblance`, `Recomputation.of`, `RollUp.isNearer`, which store or accumulator is nearest, and `Difference`'s tests of formulas, disjoint filters and replaced lookups | Cost. A patch is right for any two parts of one shape, and a roll-up from any finer groups |
| `Difference`: a join's condition and a column change together | Cost. The corrections for the two add up |
| `JoinOrder`'s costs, `JoinGraph`, `JoinKeys`, `LayoutSearch`, `LiveIndexes`, `LookupPolicy`, `TwoStageGroups`, `Buckets`, `OrderedIndexes`, `GraphNormalizer`'s sizes | Cost. Every order, bucket and sealed view has the same rows |
| `BuildRows`, `BuildStep`, and `Transition`'s and `GroupAssembly`'s accounts by view | They only word the plan |
| The guards against a cycle, a missing accumulator and a lookup without a host | Forced, they give no plan at all, and a golden plan or a witness fails |
| `JoinLaws`, `SideExchange`: rows that count several times, and a formula of a lost column | No SQL of ours gives wrong rows without them. `EdgePremisesTest` has them, three of them new |
| `Patch.findsCopiesAtOnce` | Perhaps redundant: without it, the one golden plan that it decides still equals PostgreSQL. That plan is new, and holds it in place |
| `Rereading`: a store's edges, shape or label would change | The old ones are still true, and the test that every part is in use covers new accumulators |
| `NormalGrouping`, `EarlyRollUp`: equal keys look alike | Guarded twice: `Derivation` restates nothing over such a key |
| `Pivot`: it is a total, and a `CASE` of one branch | An extreme of the groups that pass is right too. No other call has a test first and NULL third |
| `SnowflakeSearch`: no column is bound twice | The second equality is tested after the lookup |
| Two operands are of one family of types | The binder casts them to one |

**Not reached by the run:** a full refresh, precautions, `Pruning` and most limits of size. Other tests use them, but we have not shown that those notice each condition.
Nor are the prover, `clock` and the classes of `planner` itself forced.
