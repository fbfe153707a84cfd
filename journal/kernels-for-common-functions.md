# Kernels for the common functions

## The problem
`ROUND`, `CEIL`, `GREATEST`, `NULLIF` and decimal division had no kernel, so a price formula cost as much in batches as row by row: 250 against 260 ns in a
prototype. Three more gaps showed on reading the code:

- A view's check, `FAILURE_OF(formula)`, ran the row evaluator on every row, however fast the formula itself was.
- `COALESCE(amount, 0)` has the scale 2 in some rows and 0 in others. One long form cannot hold that, so the column became `BigDecimal`s, and so did all that was computed from it.
- `TIMESTAMPTZ` had no long form.

## Decisions
**A quotient is enclosed, not computed.** PostgreSQL gives it 16 or more digits, at a scale that differs by row, and that fits no long. But reports round it. `QuotientBounds` carries
a lower and an upper bound, four decimals finer than the result, through sums, products, `GREATEST` and `LEAST`. Where both round alike that is the answer, and the row evaluator decides the rest.
The prototype kept exact fractions instead. Those are wrong on a boundary, as `1 / 3.0 * 3` is 0.99999999999999999999 in SQL and its `FLOOR` is 0. Bounds need no rule for that.

**A check looks for new NULLs.** A failed call is NULL. So only a row in which a call made a NULL out of other values can have failed, and only those go to the row evaluator.
My first version let any NULL operand of a fused kernel explain the NULL. `VectorEvaluatorTest` showed that `NULL + INTERVAL '2 days' * 2^63` does fail.
It now compares the check of every formula too, and 40,000 random ones were clean.

**`Vector.Decimals`** holds the digits at one scale, and each row's own scale beside them. Groups use it to show totals in their canonical form. The alternative was a
scale in each accumulator, which the planner often does not know.

**A dear operand is computed only for the rows that reach it.** Epochs now use kernels too, so `a AND f(b)` must not stop on a value too large for a row where `a` is false.
An operand that has kernels all the way down is still computed for all rows, as selecting costs more.

## Numbers
`KernelBenchmark`, ns a row, the best of ten rounds in one run each, on a busy machine where the row evaluator's own times varied by 40%.

| Formula | In batches, before | After | Its check, before | After |
|---|--:|--:|--:|--:|
| `round(m * (100 - i) * 0.01, 2)` | 24 | 9 | 70 | 12 |
| `round(100 * m / nullif(n, 0), 1)` | 49 | 17 | 48 | 7 |
| `ceil(greatest(m, l * 1.0 / j) * 2) * 0.5` | 140 | 37 | 174 | 3 |
| `CASE WHEN i < 50 THEN m ELSE 0 END + coalesce(n, 0)` | 95 | 30 | 51 | 1 |
| `ts + i * INTERVAL '1 minute'` | 85 | 3 | 96 | 5 |
| `extract(hour FROM ts) IN (7, 19)` | 65 | 10 | 41 | 5 |

A `CASE` of mixed scales is no faster than the row evaluator (27 ns), as it builds its result twice. Most text functions, a quotient that nothing rounds, and intervals as values still go
row by row, once for each distinct value if they have one input.

## Doubles, keys and JSONB
The profile of `mobile-usage` had `sqrt`, `trunc`, a cast to `INT`, an integer's text and `||` in the row evaluator, at 6-15% of a backfill. dbt's surrogate keys add `md5`.

- **Every function of one double** shares one kernel, which calls the row evaluator's own operation. So nothing is written twice.
- **`||`, `concat`, `concat_ws`, `md5`, an integer's text and comparisons** work on UTF-8 bytes. They stay "dear", so a row that does not reach one does not compute it.
- **JSONB needed no kernel.** Each read built a `TreeMap`, whose comparator encodes both keys, and each write walked it again, also in a merge or a shuffle. An array or object now stays in its stored bytes, as long ones did already, and `->` looks for its key there.

| ns a row, best of ten, on busy cores | Before | After |
|---|--:|--:|
| `trunc(10800 * sqrt(l))::int`; its check | 147; 101 | 9; 10 |
| `'pgw02/' \|\| l` | 44 | 30, and the result need not be encoded |
| `md5(i \|\| '-' \|\| l)`; its check | 300; 312 | 159; 50 |
| A JSONB of 8 members: read and written again | 1,738 | 78 |
| Read and hashed | 1,051 | 59 |
| Read, and asked `->> 'campaign'`, its last key | 1,251 | 399 |

The gain on a whole change was not measured by itself.

## Taking texts apart
Stores hold the columns beneath a formula, so each backfill below a staging view parses its URLs, user agents and payloads again. That was a third of such a backfill in a throw-away graph of clicks.
Storing the results instead would make each edit of a formula a backfill of every store that carries it, and was not built.

- **`LIKE`, `ILIKE`, `split_part`, `substr`, `left`, `strpos` and `length`** search a batch's bytes as one string of Latin-1, for which the JVM's `indexOf` is vectorized. A part of a text shares its bytes.
- **Regular expressions** keep RE2/J, whose time is bounded. One small table remembers their recent results, which helps only where texts repeat.
- **The type `JSON`** is known to be valid, so a member is found by skipping. Jackson still reads long texts, and those with escapes. A text that is cast to JSON is parsed once for all its members.
- **`to_char`** without a time of day runs once for each day, and **`md5`** once for equal neighbours.

| ns a row, by `KernelBenchmark`, one run on busy cores | Before | After |
|---|--:|--:|
| A `CASE` of two `LIKE`s, on distinct URLs | 440 | 117 |
| Two nested `split_part`s | 90 | 73 |
| `substring(t FROM pattern)`, where the same 4,096 texts come again and again | 1,521 | 272 |
| `->>` of a JSONB; of a JSON | 209; 1,128 | 120; 685 |
| Two members of a text cast to JSONB | 2,544 | 1,323 |

`to_char` read 128 and 147, and its check 137 and 24, so these figures are no better than a factor of two. The gain on a whole change was not measured by itself.
