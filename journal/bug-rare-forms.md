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

## What a definition may still have
A live view's text is bound again at every change, and must go on loading. So these, which PostgreSQL refuses and a statement here refuses too,
keep their old meaning in a definition:

- a [column's schema](bug-schema-of-a-column.md) that fits no table;
- a name with `COLLATE` in `ORDER BY` that is valid only as the output column;
- `substring` with two quoted numbers, of which the second is longer than one character;
- a literal in an `IN` list that only another item's type can read;
- a literal date as an interval.

`GraphReaderTest` holds these.

## A second subscript, and parameters of `substring`
**Found by** a tester of the clients.

| Form | PostgreSQL | What was wrong |
|---|---|---|
| `(ARRAY[1,2,3])[2:][1]` | `{}`, as the second bracket is of a second dimension | It gave 2. The parser did not tell `a[2:][1]` from `(a[2:])[1]` |
| `a[1][0]` of a `jsonb[]` | `NULL` | It looked into the element |
| `substring(s FROM $1 FOR $2)`, untyped | A pattern and an escape | They were numbers. Only two literals were looked for |

**Fix.** All are refused by name, with `0A000`. So is a view that is new or edited and has such a subscript; a restore is spared.
`StatementBinderTest` and `PlanningAllowanceTest.aFormThatEarlierReleasesMisreadIsRefusedOnlyInANewView` show it.

**Cost.** A client that sent both numbers of `substring` untyped must cast one, as it must for PostgreSQL.

**What is left.** A view that is live with such a subscript keeps its meaning, and nothing is built again. PostgreSQL's meaning gives the column another type,
so the view itself, as with `a[2:][1] + 1`, or one that reads it could stop loading. `GraphReaderTest.aLiveViewsSecondSubscriptIsOfASecondDimension` shows it.
