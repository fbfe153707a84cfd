# W7, H9: a good backup could not be restored

**How it showed.** `backup` and `restore --check` passed, and `restore` always failed:
- with one view that failed on a row and another that failed on an empty table, or with a view that was set aside;
- with a `NUMERIC` that updates had given over 16,383 decimals, a `JSONB` that they had nested over 500 deep, or a time at the very end of its range;
- with a row that a new column's default had taken past 2 MiB.

**Cause.** A restore is only a client, so it met the rules for new definitions and new rows. What a live cluster can come to hold is more than that.

**Fix.**
- A restore's migrations are known by their tokens, and go live even if rows fail their checks. Only an admin may send such a token.
- If the views still cannot be filled, the restore empties the tables, makes the views, and loads the rows through them. Those that cannot be kept
  are set aside, as in the original. If that fails too, it loads the tables alone before it gives up.
- A batch that `COPY` refuses is sent again with the option `RESTORE`, which reads values without the limits (`StoredValues`) and takes rows of up to 12 MiB.
  The files are the same as before, so earlier backups are mended too.
- Values no longer grow without end. A product is rounded to 16,383 decimals, and a write refuses a longer integer part or a deeper `JSONB`.
- Nor do rows. An `INSERT` of 45 KB, with 5,000 times `1e-16000` in a `JSONB`, printed as 80 MB, and every later backup ran out of memory. So a row's numbers may have
  8 Mi digits in all. And a migration is refused if it takes a table's defaults past 9 MiB, as old rows have them all.

**Tests.** `RestoreIT`, `StoredValuesTest`, `GuardedDatabaseTest`.

**Cost.** A backup with a view that cannot be filled is loaded twice. A row that holds a value beyond the limits can be read and deleted, but an
`UPDATE` of it must replace that value.

**Still open.** A row that an earlier build let grow past 12 MiB, or past 64 MiB of text, cannot be restored. A row travels whole, and an entry of the log holds 15 MiB.
