# "Update, or else insert" lost updates (N-H5)

**Found by** an independent test of histories (model-run). The stopped view was one of its leads, which we reproduced in a test.

**How it showed.** A's `UPDATE counters SET n = n + 1 WHERE id = 7` found no row, so A inserted one. Five increments of B's committed meanwhile. A's commit succeeded too, and left 1.
Likewise, `INSERT ... SELECT` from a stopped view overwrote rows that had been written since that view's point.

**Cause.** An `UPDATE` or a `DELETE` depended only on the rows that it wrote. And every dependency was as of the snapshot, not as of the view that was read.

**Fix.** The commit also depends on each key that the `WHERE` names, as of the earliest point that the statement read.

**Test.** `LostUpdatesTest`.

**Cost.** Such transactions now get `40001`.

**Left.** A statement that names no keys, as with a range or a join, still does not notice a row that comes later. Nor does PostgreSQL's, but its `INSERT` would then fail.
