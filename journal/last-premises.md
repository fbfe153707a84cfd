# The last premises, and what has no test

**Problem.** [Some eight premises](edits-together.md) had no test, as we had found no SQL that reaches them. We took that list to be
complete, and the rest of what the mutation run left to be cost. Both were wrong.

We read the conditions that the run left, and forced 85 by hand, one at a time. A test now fails for 75. That took 25 plans, 12 laws,
4 migrations and `EdgePremisesTest`, which makes its edges by hand. None found a wrong answer in the planner as it is.

## The list
| Premise | Test in which it is the only obstacle |
|---|---|
| Two stores have one partition width | `exchanged-sides.txt`: groups by shop and day, which are spread by shop alone |
| No two aggregates take one accumulator, and the first stays first | `own-state.txt`: a count and a pivot of it |
| The guards against a cycle | `own-state.txt`: lookups in the groups' own fork, roll-up or finer groups |
| A key or a filter can be restated over the finer groups | `roll-up.txt`: the normal form takes `NOT flag` and `a AND b` apart |
| Equal keys look alike | `roll-up.txt` twice, and a law of `UNION` that counts the rows, which SQL does not leave open |
| A joined or indexed row counts once | `EdgePremisesTest`. Only `INTERSECT ALL` and `EXCEPT ALL` count rows by a column, and they scan groups, so we still know no SQL |

## Not on the list
- In `reuse`: a total is owed nothing only if what it adds up is no fork and no formula; a label forgets freed state; retained
  accumulators come last; a live part is not rewired into a cycle; a recomputation takes only accumulators of the same formula; an unread
  column needs the same input; no two columns share a place, and no two designs a ranking; a patched column keeps its type and its
  number of operands; an outer join is filled if one side has rows; a full join is not taken out; each branch of `isNullWithoutRow`.
- Elsewhere: a ranking's direction and its place for NULLs, a column's NOT NULL and a sum's type are part of their identities; a left join's
  column stands for no other; an equality of finer keys is not lost; an `OFFSET` keeps its order; two alike left joins that repeat rows stay two; only rows with a key lose a self-join; a formula that can fail
  stays guarded above a left join; a join's key has operands of one side each, and the equalities that it leaves out are tested.

## The ten that no test notices
These are argued, and not measured.

| Condition | Why it is never the only obstacle to a wrong answer |
|---|---|
| `NormalGrouping`: the written keys can be restated over the new group | `Dependencies.minimal` drops only keys that the rest determine |
| `Difference`: an aggregate's value may not change | Cost: a patch is right for any two parts of one shape |
| `RowPlacer`: unread columns need a single old edge | Cost, for the same reason |
| `RowPlacer`: the old store has as many columns | Each new column has found a place of its own in it already |
| `Canonical`, `BinaryJoin`: both operands are of one family of types | The binder casts them to one |
| `Pivot`: the cell is not over finer levels | Its test then reads those levels, and cannot be restated over the keys |
| `Risks`: the dividend cannot fail | It must never be NULL, which `Facts` denies of all that can fail |
| `AntiJoins`: nothing else reads the left join | Cost: `Rows.supplying` brings back a join that is read |
| `Choice`: an empty union's columns differ by type | It has no rows |

## What is not shown
At 966be0b the mutation run notices 1,551 of 1,970 forced conditions: 488 of 604 in `reuse`, 499 of 616 in `normalize`, 352 of 447
in `form` and 212 of 303 in `layout`. Some of the rest are noticed by tests that the run leaves out, above all `ScenarioTest`. The
others we judged by reading to be cost, shortcuts, tests of a type before a cast, or guarded twice. We read `reuse` whole for
that, but of `form`, `normalize` and `layout` partly only the lines that the run names. Each reading so far has found premises
that the one before had missed. The run also forces no `<` or `>`, and nothing in `wiring` or in the prover.
