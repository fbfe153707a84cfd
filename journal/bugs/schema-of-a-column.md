# S1: the schema in `schema.table.column` was ignored

**How it showed.** `DELETE FROM marts.orders WHERE EXISTS (SELECT 1 FROM staging.orders WHERE staging.orders.id = marts.orders.id)`
deleted every row. Queries, updates and views were wrong in the same way, as were `held.v.id` beside `public.v.id`.

**Cause.** The parser kept only the last two parts of a column's name, and the binder took the nearest table of that name.

**Fix.** The qualifier keeps the table's whole name. It fits only a range that is that very table or view and has no alias, as in PostgreSQL.
A statement fails with `42P01` if none does. A definition then still takes the nearest range of that name, since such a view may be live,
and its text is bound again at every change. PostgreSQL has no answer for it.

**Test.** The lines with `staging.t` and `public.t` in the engine's `queries.sql`, `writes.sql` and `mistakes.sql`.

**Cost.** None, but that statements which named a wrong schema, or a schema before an alias, now fail.
