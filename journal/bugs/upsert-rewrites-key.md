# A blind ON CONFLICT rewrote its key

**How it showed.** `INSERT ... ON CONFLICT DO UPDATE` of the key `2.5` turned a stored `2.50` into `2.5`, and `24:00:00` replaced `1 day`. PostgreSQL keeps the old.

**Cause.** An upsert that sets every other column was written without reading, as if equal keys were the same.

**Fix.** It is blind only if each key column that it leaves alone has one spelling for a value (`BlindWrites.hasOneSpelling`).

**Test.** `TransactionsTest.anUpsertKeepsTheSpellingOfItsKeyUnlessItSetsThat`.

**Cost.** With a key of `NUMERIC` without a scale, `REAL`, `DOUBLE PRECISION`, `INTERVAL` or `JSONB`, such an upsert waits as `FLUSH` does, and can conflict.
A plain `INSERT`, or one that also sets the key to its `EXCLUDED` value, is still blind.
