# X11, X2, X3, X4, R1, X7: through MySQL and MariaDB, rows were missed, torn or wrong, and read as `fresh`

**Found by** an independent test (model-run), at `f18330ba`. No test had ever run MariaDB. `DebeziumMariaDbIT` now does.

| | How it showed | Fix | Test |
|---|---|---|---|
| X11 | A parallel replica committed GTID 5 before 4, and 4 was dropped as a repeat | `replica_preserve_commit_order` is demanded | `DebeziumMySqlIT.gtidsMustBeCommittedInTheirOrder` |
| X11 | The comparison saw that, and waited for a transaction, while heartbeats kept the table `fresh` | The source is `retrying` once it claims a later time than that of a difference which is still open | `heartbeatsDoNotKeepATableFreshThatLacksTheLastTransaction`; `DebeziumOriginIT.aDifferenceEndsFreshnessBeforeTheStreamHasProvedIt` |
| X2 | MariaDB logged rows and then `ROLLBACK`, and they landed | The tables that such a transaction wrote are compared first | `DebeziumMariaDbIT.rowsThatAreLoggedAndRolledBackNeverLand` |
| X3 | Debezium passed over compressed events, so half a transaction landed | The setting is demanded, and such an event for one of its tables stops the source | `aServerThatCompressesItsLogIsNotFollowed`, `noPartLandsOfATransactionThatWasCompressedBetweenTwoLooksAtTheSettings` |
| X4 | A write that was logged as a statement reached the table through a trigger | Any statement that is not known to write no rows has all tables compared first. The search for tables' names is gone | `DebeziumMySqlIT.norAfterOneThatReachesTheTableThroughATrigger` |
| R1 | `0000-00-00` landed as `1970-01-01`, as NULL, or as the column's default | [The log's own rows are read](../zero-dates-and-moved-slots.md) | `aZeroDateDoesNotLandAsTheValueThatIsSentForIt` |
| X7 | A column named `primary`, or `WAIT 5`, stopped the source | Keywords are matched as whole tokens, and MariaDB's options are known | `MySqlDdlTest`; `ordinaryWorkStopsNothing` |

**Options that we did not take.** None of them was measured.

- Ending `fresh` at the first sight of a difference. Under writes every round sees some, as the two sides are read at different times.
- Stopping for good on a heartbeat's word. MySQL's connector also sends heartbeats while it is behind.
- Tracking savepoints, and stopping at once. A comparison needs no tracking, and is also right where the rows stayed, as in a MyISAM table, or where the connector's buffer dropped them.
- Reading the origin's triggers and views, to spare the comparison. That needs more privileges, and the catalog as it was at the statement.
- Holding a row with a doubtful date until the stream has caught up with its lookup. NULL dates are common, so each wait would bring new ones, and a busy table would never land.

**Open.** Statements that come more often than a comparison takes hold the source up.
