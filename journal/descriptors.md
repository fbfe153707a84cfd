# One descriptor for each type and function, and the zone inside the call

**Problem.** A new type touched up to 34 files, and the compiler pointed at 5. Seven types, their arrays and dozens of functions were to come.

**Options**, which were reasoned and not measured.
- *Keep the switches, and forbid `default`.* The compiler then finds every place, but they stay scattered.
- *A descriptor on each enum constant.* Chosen. `Type.Kind`, `Function`, `AggregateFunction`, `WindowFunction` and `SetFunction` each
  say in one place what they are called, what they take, how they are computed and what the planner may assume.
  The new types' values are a `Datum`, which orders and encodes itself, so each codec needed one more arm and no stored byte changed.

**The zone.** Passing it to the evaluator would make one expression mean two things, and the planner recognises state by its
expressions. So `Typing` writes the zone into each call that depends on it. Changing a graph's zone then rebuilds just the state that it changes.

**Most new aggregates are rewrites.** Statistics are formulas over exact sums, `ROLLUP` is a union of groupings, and `string_agg` and
percentiles are [windows](ordered-windows.md). The planner's reuse and estimates cover them without knowing of them.

**Wrong guess.** We took choosing an overload to be cheap. With every type's comparisons in one list, the fuzzer's nested `CASE` allocated
over 512 MB before it met the limit on size. Choices are now remembered.

**What it costs.** The new types have no form as a `long`, so builds take them through the row evaluator.
`AgreementWithPostgresTest` compares 8,000 random expressions in three zones with PostgreSQL.
