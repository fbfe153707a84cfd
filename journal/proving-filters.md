# Proving that one filter implies another

**Problem.** The planner keeps a view's state only when it can prove how the new definition relates to the old. A missed
proof costs a rebuild; a wrong one serves wrong rows. NULL is the trap: `b AND s <> 'x' OR b AND s = 'x'` is not `b`.

**Options, weighed by reasoning alone.** Comparing sets of conjuncts misses `n > 10` against `n >= 5`. An SMT solver
would bring a native library, and would still need SQL's NULLs and failures encoded for it. We wrote a small search.

**Choice.** `Translation` turns "is TRUE", "is FALSE" and "is NULL" into two-valued formulas, and `Search` tries each
variable at every constant that it is compared with and in every gap between them. Whatever is not understood is a free
variable, so ignorance can only lose proofs. Effort is counted in steps and not in time, so all nodes reach the same
verdict. It knows no arithmetic and no transitivity between columns: `a < b AND b < c` does not prove `a < c`.

**How it is checked.** `Prover`, `Normalizer` and `Facts` are each run on thousands of random expressions or pairs, and
their claims are tested against the evaluator on awkward rows. No claim was refuted in six seeds. As that alone proves
little, we planted five bugs:

| Planted bug | Caught |
|---|---|
| Decades nest in centuries | yes |
| A call that can fail is NULL only if an argument is | yes |
| An integer quotient never turns its sign | yes |
| Rounding once always equals rounding twice | yes |
| No integer lies between 5 and 7 | **no** |

The random pairs did not expose the last, so `ProverTest` now lists that case, and catches it.
