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
- A batch that `COPY` refuses is sent again with the option `RESTORE`, which reads values without the limits (`StoredValues`) and takes larger rows.
  The files are the same as before, so earlier backups are mended too.
- Values no longer grow without end. A product is rounded to 16,383 decimals, and a write refuses a longer integer part or a deeper `JSONB`.
- Nor do rows. An `INSERT` of 45 KB, with 5,000 times `1e-16000` in a `JSONB`, printed as 80 MB, and every later backup ran out of memory. So a row's numbers may have
  8 Mi digits in all. And a migration is refused if it takes a table's defaults past 9 MiB, as old rows have them all.

**Tests.** `RestoreIT`, `StoredValuesTest`, `GuardedDatabaseTest`.

**Cost.** A backup with a view that cannot be filled is loaded twice. A row that holds a value beyond the limits can be read and deleted, but an
`UPDATE` of it must replace that value.

## Rows that an earlier build let grow
The first fix stopped at 12 MiB, to fit an entry of the log. But a row of over 1 MiB travels in a load's file, and never through the log.
- A restored row may be as large as a message between nodes, 65 MiB, less 16 KiB and its key. A backup holds no larger one, as it read each row in one such message.
  The client sends a large row in a batch of its own, in pieces. A line may take an eighth of the heap.
- `JSONB` is parsed, written, read, compared, weighed and printed without recursion (`JsonWalk`, `JsonBuilder`). A JVM that has just started has larger frames,
  so it could not take back what a warm one had stored.
- A backup keeps the exponent of a number such as `1e-16000`. A value with 5,000 of them could not be backed up at all. Every release reads that form.

**Tests.** `RestoreIT`: `aRowThatDefaultsHaveMadeHugeComesBack` and the two after it.

**Cost.** A restored row counts against the memory for uncommitted writes, so one of 64 MiB needs a node of 2 GB. A smaller node refuses it, and says why.

## Defaults that are spelled out
A backup with rows of 11 MB failed on nodes of 1 GB, with "Cannot reach the cluster ... out of memory". The rows were not the cause, but the defaults that made them, which are in the graph's text.
That is the parameter of one `CALL`, and each byte of a parameter counted as 16 of the heap, as for an array. So no graph of over 3.75 MB could be sent, and a restore cannot send it in parts.

A procedure's parameter now counts four times if its user may migrate. A request that still finds no room says so, and names `--memory`. The test is `RestoreIT.soDoesOneWhoseDefaultsAreSpelledOut`.
