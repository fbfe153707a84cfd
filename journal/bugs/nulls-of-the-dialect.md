# S4: the catalogs' dialect gave NULL, or no row, for what it did not know

| Form | What was wrong | Now |
|---|---|---|
| `format('%L', x)`, `format('%s%%', x)` | NULL; the sign was lost | `FormatCalls` expands a literal with `%s`, `%I`, `%L` and `%%`, and refuses the rest |
| `current_setting('unknown')` in a query | NULL | `42704`. For a computed name the new function `UNKNOWN_SETTING` raises it, which no store or shard ever gets |
| `SELECT array_agg(x) FROM pg_proc` | No row | One row of NULLs. A formula over such an aggregate is refused, unless it is a subquery's value |

**Tests.** Lines of `like-postgres.sql`. **Cost.** `format` with a computed first argument is refused.
