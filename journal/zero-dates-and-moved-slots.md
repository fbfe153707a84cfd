# Zero dates and moved slots are found before a row lands

## The problem
Three wrong answers through Debezium were left, each found only afterwards by [the comparison](looking-at-the-origin.md): a zero date in a table without a key, or one that was overwritten
before it was looked up; rows behind a PostgreSQL slot or offset that had been advanced; and an unlogged write. The options were judged by reading the code, and have no numbers.

## Zero dates
The lookups asked the table, which has only the present. The value that a transaction wrote is in one place only: the binary log's rows.

| Option | Why not |
|---|---|
| Demand `NO_ZERO_DATE` | A session can change its mode, as WordPress does, and MariaDB's default lacks it |
| Debezium's `ZeroDateFallbackConverter` | Each user would have to edit the connector, and we have not shown that it tells a zero from NULL in a nullable column |
| Hold a row until the stream has passed its lookup | NULL dates are common, so a busy table would never land |
| Scan a table without a key at each commit | It costs what the table costs |
| **Read the rows of those transactions from the log** | Chosen. It costs what the changes cost, and replaces the lookups |

`mysql-binlog-connector-java`, which Debezium uses, decodes the rows. Its client did not serve, as it would need its own TLS and logins, so the dump goes through our JDBC driver.
It holds a compressed transaction whole, so we unpack those as a stream. An event over 16 MB, or a place that the log has lost, counts as a zero.

A zero does not stop the source, but puts the table in doubt. The comparison first waits for the stream, so one that has been overwritten lands together with that change.
An origin that writes zeros into a followed column more often than a comparison takes holds the source up. So does a login to another server than the connector's, while dates come as NULL.
One race stays: a zero that becomes NULL while the comparison runs is read as that NULL a moment early.

## A moved slot
Nothing in the records shows the gap: PostgreSQL sends no empty transactions, so transaction ids have gaps anyway, and polling the slot can miss the move.
But neither a slot nor an offset can be moved while the connector streams. So a change from a later run of the connector puts all tables in doubt, and so does the notification of a restart.
We first looked for the run in the heartbeat's readings, and the test showed no doubt: logical messages do not seem to carry that header.

That costs one comparison for each restart. We meant to spare it under `offset.mismatch.strategy=trust_offset`, whose description says that it fails on a slot which is ahead.
In the test, Debezium 3.7.1 went on all the same, and sent the row behind the gap. It failed only if the slot's `restart_lsn` had passed its offset too, as it does by default.

## An unlogged write is a premise
It has no event, no GTID and no counter, so only the rows differ. To keep later transactions from landing without it, each commit would have to read all rows. MySQL's own replicas miss it too, and it needs an administrator's privilege.

## Tests
`DebeziumMySqlIT.norAsNullInATableWithoutAKeyThoughItsTransactionIsCompressed` and `oneThatHasBeenOverwrittenNeverShows`; `DebeziumOriginIT.nothingLandsBehindASlotThatWasAdvanced`.
