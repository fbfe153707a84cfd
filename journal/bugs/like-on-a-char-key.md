# LIKE on a CHAR key found no rows, and verify agreed (V1)

**Found by** an independent test of views and queries (model-run).

**How it showed.** With `code CHAR(5) PRIMARY KEY`, or an index on it, `WHERE code LIKE 'DE%'` gave no row in a query, a view or an `UPDATE`.
`shunt verify` called the empty view right.

**Cause.** The pattern is a text, and its prefix was encoded under the tag of texts. `CHAR` keys have another tag, so none lay in that range.
`verify` narrowed its own scan by the same range.

**Fix.** A constant gives a prefix or a range of keys only if its type is encoded as the column's is (`KeyPrefixes.isEncodedLike`). That covers
equalities and lists too. The queries of `verify` and `diff` let no filter narrow a scan, and trust no stored order. No stored row was wrong.

**Test.** `RandomAccessPathsTest`, which compares keys, indexes, foreign keys, kept plans, long lists and shard counts with a plain scan for 20 types, and
`VerifierTest.itsQueriesLetNoFilterNarrowAScan`. Both fail without the fix.

**Cost.** `LIKE` on a `CHAR` key scans its table. `verify` reads all of a table even if the view filters by its key. We measured neither.
