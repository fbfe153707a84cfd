# Evaluating expressions with closures

**Problem.** Every operator evaluates expressions for every row, and the target is about ten million operator rows a second.

**Choice.** A tree of closures, specialised when compiled, with constants folded and patterns prepared once. Generating
bytecode was not tried: it would need a second implementation of each function, and the numbers below leave little to win.

**Measured** on one thread of a busy 32-core machine, as the best of eight runs of 500,000 evaluations over 1,024 rows.
It was a plain loop and not JMH, so small differences mean nothing.

| Expression | Call by call | Fused |
|---|--:|--:|
| `round(100.0 * i / nullif(j, 0), 2)` | 100 ns | 52 ns |
| `date_trunc('month', d)::date` | 47 ns | 25 ns |
| `t = 'paid1' AND n > 1.5 * m` | 16 ns | |

"Call by call" has a one-argument `coalesce` between the calls to keep them apart, which adds a little. Both fusions halve
the time, so `FusedCall` stays. Rounding a quotient once is not always PostgreSQL's rounding it twice;
`Numerics.divideAndRound` argues when it is, and otherwise takes the long way.

**A wrong guess.** We wrote `Gregorian` expecting `java.time` to be much slower. A hand-written `LocalDate` version of
the month's first day took 29 ns against 25, which is no real gain. It [now calls `java.time`](modules-and-names.md), and holds only the range checks.

**Text input.** A plain timestamp parses in 47 ns, but one with the `+00` that JDBC appends took 1,137 ns through the
regular expressions, so the fast path now skips a zone of whole hours.

**Codecs.** A row of 14 mixed columns takes 50 bytes, 105 ns to write and 132 ns to read. A key of three takes 36 ns.
