# The copies of a subquery kept different rows (V3)

**Found by** an independent test of views and queries (model-run).

**How it showed.** Over `(SELECT * FROM shipments ORDER BY day DESC LIMIT 5)`, a correlated subquery gave NULL for rows that have a value, and the total of
a `ROLLUP` was not the sum of its rows. It took an index, or several nodes.

**Cause.** The binder repeats a relation for each grouping set, and for a subquery's outer values. Each copy was pruned and run by itself, met tied rows in
its own order, and kept the first. We found the same in `OFFSET`, `ROW_NUMBER`, frames of rows and `first_value`. A group of `1.0` and `1.00` also showed
whichever came first, and the copies are joined by how a value looks.

**Options.** Running the subquery once and holding its rows needs memory for all of them, and keeps each copy's filters out of it. Ending every
order with all columns would read columns that nothing uses, and fail on them.

**Fix.** `BreakTies` finds the operators that leave a choice and have copies, and ends their orders with just the columns that some copy is asked for.
A group's key, and a `MIN` or `MAX`, show the same one of equal values in any order. Our first version also ordered a bare `LIMIT` over an
ordered subquery, which lost that order; a test caught it.

**Test.** `RepeatedSubqueriesTest`.

**Cost.** A repeated `LIMIT` without `ORDER BY` now reads its whole input, unless its first used column leads a key. A repeated window is sorted twice, and
a repeated ranking holds more columns: an independent test of the fix (model-run) had a `DISTINCT ON` over 300,000 rows, read twice, pass the memory of a node of 1 GB. It also found
two different `LIMIT`s taken for copies, which they no longer are.
