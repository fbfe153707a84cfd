# Giving PostgreSQL's answers, digit for digit

**Problem.** A view's rows must be what PostgreSQL 15 gives. Much of that is not in its manual: the scale of a numeric
quotient depends on digits grouped in fours, `1e23::float8` prints as `9.999999999999999e+22`, and an interval times a
fraction rounds in two particular places.

**How it is checked.** `AgreementWithPostgresTest` evaluates about 200 listed cases and 4,000 seeded random expressions,
on 24 rows each, here and in a real server, and compares type, text and SQLSTATE. The first run found one difference:
`power(10000.00, 1.25)` had 11 decimals and not 12. We had taken the result's size from an exact logarithm; PostgreSQL
takes it from one of eight digits, and at an exact power of ten the error decides. After the fix, six seeds agreed.
Rows for which an operand fails are left out of the random test, as PostgreSQL's answer then depends on its plan.

**`exp`, `ln`, `log` and `^` of doubles cannot match exactly**, since PostgreSQL calls the C library. Of 20,000 random
arguments, these differed from it:

| | exp | ln | log | power |
|---|--:|--:|--:|--:|
| `StrictMath` | 1,968 | 933 | 252 | 1,970 |
| `Math` | 64 | 2 | 1,551 | 26 |

`Math` is mostly closer, but Java lets its results vary by processor. A row is retracted by computing it again, perhaps
on another node, so one differing bit would leave a row in a view for good. We chose `StrictMath`, and the random test
leaves these four out. Their NUMERIC forms are in it.

**Other differences, all chosen by reasoning and not measured.**
- NUMERIC has no NaN or infinity, and dates no infinity: they are refused with `0A000`.
- Dates end in the year 294,246, with timestamps. PostgreSQL's go on to 5,874,897, which would make every
  `date_trunc('month', d)` a call that can fail, and so unfit for being computed on read.
- For the same reason numeric sums and products have no limit of size.
- `date_trunc` of a DATE gives a TIMESTAMP. PostgreSQL gives one with a time zone, which prints with `+00` in UTC.
- AND and OR fail only if no operand decides them, so reordering operands never changes a result.
- Regular expressions run on RE2/J, and syntax that it reads differently is refused. `java.util.regex` backtracks on the
  stack, so a row could stall a shard, or fail on one node and pass on another.
- `repeat`, `replace` and padding fail beyond 64 Mi characters, and not beyond a gigabyte.
