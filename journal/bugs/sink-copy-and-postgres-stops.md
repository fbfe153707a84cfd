# A sink's copy never ended, and three needless stops of PostgreSQL sources

**Found by** an independent test of `f18330ba` (model-run).

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| X1 | A reset sink of 20M rows sent its one missing row, and began again every minute | It looked at the clock only when it sent, so Kafka aborted its open transaction | Each loop over rows or keys commits a transaction that is due. So do its siblings: a position's retractions, the search for tombstones, and the check of keys | `SinkTopicIT` |
| X6 | `SAVEPOINT s; TRUNCATE ...` stopped a Debezium source | The catalog has the subtransaction's number, and the record the whole transaction's | `OwedTruncations` takes a record for the table's next owed number, unless that has an end of its own | `ConnectorIT` |
| X9 | The stop for an invalidated slot had only PostgreSQL's error | The slot still exists | Its `wal_status` is read first. One that nothing depends on yet is made again | `OriginSettingsTest` |
| X10 | PostgreSQL 18's published generated columns were refused | All generated columns were | From version 18, the publication's list decides | `OriginSettingsTest`, on a real PostgreSQL 18 |

**What is left of X6.** A partitioned table still stops. There, `TRUNCATE t` and then `TRUNCATE its_only_partition` look the same in the catalog as one truncation after a savepoint, and the second sends nothing.
SQL cannot ask for a subtransaction's parent, and a change of the heartbeat's query would cost every user a new snapshot.
