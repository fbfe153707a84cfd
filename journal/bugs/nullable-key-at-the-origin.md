# A unique column that may be NULL passed for a key

**Found by** an independent test (model-run) of 0.6: C4 and C16.

**How it showed.** A table that was added to a source had 750 of its 1,000 rows, and nothing was rejected. An update that gave a NULL key a value was rejected.

**Cause.** Any unique index counted, and the ranges of a fill go by `key > last`, which no NULL passes.

**Fix.** An index counts only while all its columns are `NOT NULL`, and validated. The watch on the catalog also took a table that had lost its last index for one of which nothing was known; it now tells the two apart.
An old key that is NULL counts as any other that no row here can have.

**Test.** `OriginKeysAndSlotTest.aUniqueIndexIsAKeyOnlyWhileItsColumnsAreNotNull`. The update has no test of its own, as such a table is no longer followed.

**Cost.** A source that follows such a key stops after the upgrade, until the column is `NOT NULL` at the origin.
