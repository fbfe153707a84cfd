# Why the parser is our own

**Problem.** The starting design chose JSqlParser 5.4, because it parses all of Larkspur. But that spike
[never looked at the trees](spikes/parser/RESULTS.md), and a view must mean what it means in PostgreSQL. So before
building on it we ran [a probe](spikes/parser/ParserProbe.java) ([output](spikes/parser/ParserProbe.txt)) of 40 expressions
and 19 statements, picked to be awkward.

| JSqlParser 5.4 | Examples |
|---|---|
| Groups differently from PostgreSQL, with no error | `a * b ^ c` as `(a * b) ^ c`; `a \|\| b + c` as `(a \|\| b) + c`; `a BETWEEN 1 AND 2 = b` with `2 = b` as the bound |
| Refuses valid SQL | `a = b IS NULL`, `a < b IS TRUE`, `a IN (1) IS NULL`, `- - a`, `E'a\'b'`; columns named `sample`, `semi` or `minus` |
| Accepts what PostgreSQL refuses | `TOP 5`, `QUALIFY`, `(+)`, `JOIN` without a condition, `//` comments, `PRIMARY KEY BANANA SPLIT` |

The first row could be mended by regrouping its trees, and the third by checking every optional field of every node, again
at each upgrade. The second cannot be mended from outside.

**Wrong guesses.** We expected it to misgroup `IN (...) AND ...`, and to take exponential time on nested parentheses. It
does neither: four kinds of nesting, 16 deep, each took a millisecond or less.

**Other options, by reasoning only.** Calcite had already lost on `::`. PostgreSQL's own parser as a library would be
exact, but is native code to ship for each platform, and we would still have to refuse each of its nodes that we lack.

**Choice.** Recursive descent over PostgreSQL's precedence table, in package `sql.parse`. The syntax tree has no place
for a clause that we lack, so none can be ignored. The price is some 1,900 lines to keep, where the design wanted a library.

**Measured** with plain loops on one thread of a busy 32-core machine:

| | JSqlParser | Ours |
|---|--:|--:|
| Parse Larkspur's 253 files, first pass | 696 ms | 62 ms |
| The same, eighth pass | 82 ms | 8 ms |
| Parse a lookup by key, third run of 2,000 | 421 µs | 6 µs |
| Parse and bind a lookup by key, warm | | 9-17 µs |
| Parse and bind 5,040 views (Larkspur's, 21 times), warm JVM | | 315 ms |
| The same again, nothing changed | | 30 ms |

We had planned to parse files in parallel. At these figures it is not worth the threads.

**A mistake that measuring found.** Inferring parameter types searched the whole list of them after every expression, so
an INSERT with 40,000 parameters took 1.2 s to bind. It now keeps a count, and takes 23-135 ms.

**How it is checked.** `StatementBinderTest` sends each line of its corpus to PostgreSQL too, and compares names, types and
rows, or for a mistake the SQLSTATE.
