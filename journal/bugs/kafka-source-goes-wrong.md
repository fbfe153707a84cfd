# W4, W12, W13, W14: a Kafka source's table was wrong

| | How it showed | Cause | Fix |
|---|---|---|---|
| W4 | A table without a key had every record twice after a reset or a new column | Each reading drew new hidden keys | `RowIds` makes them of topic, partition and offset |
| W12 | A column that was added just before a backup was never filled | A restore dropped the names of the columns that had been read | `SourceRecord.restoredInto` keeps them |
| W13 | A zone was dropped, a placeholder stored as an array, half a character stored as `?` | Each was known in one spelling, or not checked | Times are read as `TIMESTAMPTZ`; `Placeholders`; such text is unreadable |
| W14 | A new partition was unread for minutes, with no lag | The consumer's cache was asked | The brokers are asked |

**Tests.** `KafkaSourceIT`, `SinkTest`, `RecordDecoderTest`.

**Cost.** One more request for each topic and second. Rows without a key that a client, a restore or an earlier release wrote match no record,
so the source stops where it would read their topic again, until they are deleted. A Debezium update of a table without a key is unreadable; it used to add a row.

**W12 again.** A column that was dropped and added again under one name, before the source next committed, was taken for the old one after
a restore. The backup now leaves dropped columns out of the source's record (`SavedSources`; `SourceBackupIT`). Older backups still have them.

Kafka's transactions have [an entry of their own](kafka-transactions-in-parts.md).
