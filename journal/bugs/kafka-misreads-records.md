# A Kafka source kept a row whose key was updated, and misread three small things

A tester of the connectors found these, with records in Debezium's format that were made by hand.

## An update of the key
**How it showed.** After an update from `{"id": 1}` to `{"id": 2}` the table had both rows. Debezium splits an update into a deletion and an insertion only if its own key changes.
The origin may have none, or the table here another.

**Cause.** The `before` of an update was never read.

**Fix.** If it has another key, the row moves, with the large values that the update leaves out. That first [deleted other rows](kafka-move-deleted-another-row.md), so now the row must be proved to be the one that moves.
Without the old key, or if compaction removes the update unread, nothing tells which row has moved.

## Smaller ones
| How it showed | Cause | Fix |
|---|---|---|
| 0.00000012 became `1.2E-7` in a `TEXT` or a `JSON` | The number was parsed and printed again | `LiteralNumbers` keeps its text |
| A row of just `schema` and `payload` became NULLs | It was taken for Kafka Connect's wrapper | The `schema` must look like one of Connect's |
| A tombstone whose bare key was a count of days or of time stopped the source | A bare key was read only as text | Digits that spell no date are a count |

The tester also saw `2024-01-01T23:30:00-05:00` become January 1 in a `DATE`. That stays, and the docs now say it: it is PostgreSQL's answer, and in UTC a date that is sent as its local midnight would be a day early.

**Tests.** `KafkaSourceIT`, `RecordDecoderTest`.

**Cost.** An update that moves a row counts as two changes. Rows that were read before stay as they are until the source is reset.
