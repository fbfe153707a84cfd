# I1: through Debezium, a deletion removed the wrong row

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** The origin had `REPLICA IDENTITY USING INDEX` on another column than its key. After `DELETE ... WHERE id = 2`, row 2 stayed and row 0 went.

**Cause.** The log has only the index's columns, so Debezium sent the key `{"id": 0}`. Nothing compared the key with the identity.

**Fix.** Among [the facts of the catalog](../facts-of-the-origins-catalog.md) is the identity of the table and of each partition. `StampWatch` stops the source if one lacks a column of the key.
An identity that was changed and changed back leaves a trace in `pg_index`, at which [the rows are compared](../looking-at-the-origin.md#a-doubt-is-settled-and-not-guessed-at) before they land.

**Tests.** `DebeziumCatalogIT.aReplicaIdentityThatLacksTheKeyStopsTheSource` and `aReplicaIdentityThatIsChangedBackDeletesNoOtherRow`.

**Cost.** A login to the origin. If the index too comes and goes between two heartbeats, the wrong row is found only after it has landed.
