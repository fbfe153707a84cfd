# Rare forms that were answered differently from PostgreSQL

Each has a line at the end of the engine's `queries.sql` or of `expressions/cases.txt`. None costs anything.

| Form | What was wrong | Now |
|---|---|---|
| `ORDER BY name COLLATE "C"` | The parser dropped `COLLATE`, so the name was an output column | It is the input column |
| `GROUP BY a, ROLLUP (b)`, of one column under two names | They were one key | Two keys |
| `SIMILAR TO '[[:alpha:]_]'` | A bracket ended at the first `]` | Brackets nest, and may start with `]` |
| `\s`, and `~*` | RE2 lacks the vertical tab, and folds the long s and the Kelvin sign | `[:space:]`; those two are hidden from it |
| `DDD` beside a month or a day | It was ignored | It decides what is missing |
| `substring(x FROM '2' FOR '3')` | The texts were numbers | A pattern and an escape. Markers in the pattern are refused |
| A double as a key of `jsonb_build_object` | It was written out in full | Its own text |
| `MSK`, `ART`, `SGT` | Their offsets were fixed | They follow their history |
| `x IN (column, 'literal')` | All had one type | Each is compared by itself, where that can matter |
| A date as an interval | Years, months and negative seconds | `22007` |

## What a definition could still have
A live view's text is bound again at every change, and must go on loading. So these, which PostgreSQL refuses and a statement here refuses too,
keep their old meaning in a definition:

- a [column's schema](schema-of-a-column.md) that fits no table;
- a name with `COLLATE` in `ORDER BY` that is valid only as the output column;
- `substring` with two quoted numbers, of which the second is longer than one character;
- a literal in an `IN` list that only another item's type can read;
- a literal date as an interval.

That leniency is gone. It applied to new views too, so `marts.t.id` bound to `staging.t` in one. The binder is now strict, and an upgrade or a
restore rewrites these and a second subscript into text that says what the old build did (`MisreadSql`).

We could have kept the lenient binder in the module `upgrade`, and had it note its edits. That is a second binder to keep for good. Instead the strict one's
errors name the places, so valid text is never touched, and only the remedy for each error is old code. Where an error does not say enough, a trial does:
which of two equal literals is the interval, which `ORDER BY` needs its `COLLATE` removed, and where a subscript's operand starts.

## A second subscript, and parameters of `substring`
**Found by** a tester of the clients.

| Form | PostgreSQL | What was wrong |
|---|---|---|
| `(ARRAY[1,2,3])[2:][1]` | `{}`, as the second bracket is of a second dimension | It gave 2. The parser did not tell `a[2:][1]` from `(a[2:])[1]` |
| `a[1][0]` of a `jsonb[]` | `NULL` | It looked into the element |
| `substring(s FROM $1 FOR $2)`, untyped | A pattern and an escape | They were numbers. Only two literals were looked for |

**Fix.** All are refused by name, with `0A000`. So is a view that is new or edited and has such a subscript; a restore is spared.
`StatementBinderTest` shows it.

**Cost.** A client that sent both numbers of `substring` untyped must cast one, as it must for PostgreSQL.

**Later.** A view that is live with such a subscript is rewritten to `(a[2:])[1]`, as PostgreSQL's meaning would give the column another type. `MisreadSqlTest` shows it.
