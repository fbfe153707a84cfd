# I6: through Debezium, writes were lost while a table briefly had another name

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `RENAME TO work`, an `UPDATE`, and `RENAME TO t` ran between two heartbeats. The old values stayed.

**Cause.** The changes went to another topic, and the heartbeat's facts were the same before and after.

**Fix.** The heartbeat also logs the transaction that last wrote the table's row type, and the table's owner. If the first changes without the second, the source stops.

**Test.** `DebeziumCatalogIT.aTableThatHadAnotherNameBetweenTwoHeartbeatsStopsTheSource`, which also changes the owner without a stop.

**Cost.** A new heartbeat query.

**Left.** A schema that is renamed and renamed back, as every `GRANT` on it looks the same; and a renaming together with a new owner.
