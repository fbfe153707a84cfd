# I7, and NaN of I4: through Debezium, an array became NULL

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A large `NUMERIC[]` or `inet[]` became NULL at any update that left it alone, and a `DOUBLE PRECISION[]` at an update of the key. So did `{1.5,NaN}` at any time.

**Cause.** Debezium has placeholders for only a few arrays, and sends null for the others. The record's schema does not tell them apart, and a new key comes as a deletion and a creation, which was never doubted.

**Fix.** The column's type comes from [the facts of the catalog](../facts-of-the-origins-catalog.md). A null is doubted in a creation with an old key too, and unless the old row has that very field. A null for a `NUMERIC[]` is always unreadable, as it may stand for NaN.

**Test.** `DebeziumCatalogIT.aNullThatMayStandForAnArrayIsNotTakenForOne`.

**Cost.** A `NUMERIC[]` that really is NULL cannot be followed through Debezium. Setting another such array to NULL needs `REPLICA IDENTITY FULL`.
