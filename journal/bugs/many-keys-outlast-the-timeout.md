# A query with 40,000 keys outlasted its timeout (R3-12)

**Found by** an independent test of limits (model-run).

**How it showed.** Under a `statement_timeout` of 8 s, a `GROUP BY` of 40,000 keys ran for 135 s, and such an `ORDER BY` for 46 s.

**Cause.** The work on keys is quadratic, the limit on columns did not apply to them, and the binder never looked for a cancel.

**Fix.** A `SELECT` may sort or group by 1,664 different keys, and `RETURNING` have as many columns. The binder looks for a cancel at each term and each grouping set.

**Cost.** Larger queries get `54000`. PostgreSQL refuses them too.

**Test.** `GraphReaderTest.limitsKeysAsItDoesColumns`.
