# A key for UNION ALL

**Problem.** `ROW_NUMBER` and windows break ties by a key, or else by every value that they could come to hold. A union had no key. So no column could be pruned from a window above it, and one column more was "another order", and rebuilt all below.
With no tie-breakers at all, which is unsound, one change of a graph of events fell from 13 s to 5. That is the most that a key can give. The gain of the key itself was not timed: `planner/unions.txt` shows such edits become metadata.

**Design.** The key is a number for the branch, and then the branch's own key, in columns that the branches share by type (`RowKeys`). The number comes from the branch's outline, so other branches can come and go. It passes through windows and joins.

| Option | |
|---|---|
| `Atom.key()` has it | Sealed views, indexes and set-returning functions are stored by that key, so all of those would have changed identity for no gain |
| **Only tie-breakers ask for it** | Chosen. A live ranking that breaks ties by values stays, while it can be kept or patched, and does not pass the key on, which would widen it |

`ReleasedVersionTest` edits a version that `f18330ba` planned. A `VALUES` list and a branch without a key still leave the union without one.

**Left joins.** One to many rows had no key either, so the first and the last offer before a top-up took a store each. The key of the right side now follows that of the left.
By `RowCountsTest`, change 05 of `mobile-usage` reads 48,000 rows in place of 91,000 and writes 17,600 in place of 16,100, and the first build writes 3% fewer. It is still a second copy, as its `DISTINCT` gains a column.

**Formulas.** `UNION` groups by all columns, so a formula of the others was one more key. If all branches compute it alike from other keys, it is now lifted above the union, and drops out of the key.
Lifting it in the union itself was the first idea. But then a column's form would depend on which other columns there are, and adding one would rebuild the readers of another.
