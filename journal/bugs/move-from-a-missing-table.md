# U1, U10: a merge, split or rename went live without its values

**Found by** an independent test (model-run) of 0.6.

**How it showed.** One author renamed `profiles`, or one of its columns. Another then applied `users /* merged with profiles */`, and got exit 0 and NULLs. A split gave an empty table,
as it did for one author who named the other table by its new name, or mistyped it. A table of totals that two people renamed came out empty.

**Cause.** The planner passes over a comment whose table is not live, so that old files serve a new cluster. `Merge` made up for that only for renames, and asked the binder
whether a statement is a table, which fails for a table of totals by itself.

**Fix.** `MissingTables` judges all three comments, from the parsed text, and column by column. A column that would stay empty is refused if the author's base has it in the other table,
if the same edit renames it, or if the comment is new, names no live table, and some live table has such a column. Refusing every new comment that moves nothing was rejected: a folder with old comments, or
with prose that 0.5 accepted, must apply to a cluster that is empty or has only other tables. Two other places that bound a table of totals by itself were mended too: a rewording of one, and dbt's `SourceTables.mayDescribe`.

**Test.** `MissingTablesTest`. **Cost.** New prose such as `/* merged with the old list */` is refused on a table that gains a column whose name another table has.
