# S4, H8: a name that starts with `pg_`, or `current_user`, changed what arrays mean

**How it showed.** Beside a column `pg_rating` or a call of `current_user`, `= ANY ('{1.50}')` found no row, `string_to_array` also split at commas, and
`unnest` stopped after 32 elements. So it was in any query that joined a system table.

**Cause.** Such a word sent the whole text through the rewriting for [the catalogs](../system-tables.md), in which every array was a text with commas.

**Fix.**
- Every query is first bound as it is written, with the system tables in sight if it may need them. Only one that cannot be is rewritten.
- `current_user`, `current_setting()`, `version()` and their kin are bound like other functions (`SessionFunctions`).
- The catalogs' arrays are real arrays, and the emulation of arrays is gone. So a query that is rewritten, say for a cast to `regclass`,
  keeps its own arrays too. What is left turns `indkey` and `indoption`, which must print as `1 2`, into arrays where one is wanted.
  It goes by their names, so the binder takes that reading only for a text (`shunt_if_text`), and a user's array of such a name stays as it is.
- A name that starts with `pg_` counts only as a table or a function. So does that of an empty catalog, which used to empty a join on a column `pg_proc`.

**Test.** The two scripts on arrays in `like-postgres.sql`.

**Cost.** A query in the catalogs' dialect is bound twice. A vector under an alias that does not end in `indkey` or `indoption` is only a text.
