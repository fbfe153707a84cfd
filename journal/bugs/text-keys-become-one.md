# I16, N-C6: two text keys became one row

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** The key was `TEXT` at the origin and `UUID` here. Through Debezium, a value in lower and in upper case became one row.

**Cause.** Only the direct reader had the rule that a text key must be written as its type here prints it. It left out `CHAR` (N-C6, from an independent test of clients and connectors), in which `1.5` and `1.50` are two keys as well.

**Fix.** The rule is in `Target.parse`, and goes by [the facts of the catalog](../facts-of-the-origins-catalog.md), for PostgreSQL with or without Debezium, and for MySQL.

**Tests.** `DebeziumCatalogIT.twoTextsDoNotBecomeOneKey`; `InexactValuesTest.aKeyThatCouldBecomeAnothersStopsTheSource`.

**Cost.** UUIDs in capitals, in a text key, are now unreadable for a `UUID` key here even if no two clash. A MySQL source of `b213ac10` learns its types at the table's next DDL, or at a reset.
