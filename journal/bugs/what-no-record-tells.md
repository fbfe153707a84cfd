# K4 to K8, I4, I9: through Debezium, a table differed from its origin, and no record told

**Found by** the developers (K4 to K8), and an independent test of sources (model-run), at `b213ac10`.

**Cause.** The source never looked at its origin. **Fix.** [It does](../looking-at-the-origin.md), with a login that is demanded. That entry has the cost.

| | How it showed | Now | Test |
|---|---|---|---|
| K4 | Rows stayed after `XA ROLLBACK` | Stops before they land | `DebeziumMySqlIT.aTransactionThatIsRolledBackAfterItWasPreparedNeverLands` |
| K5 | An advanced offset lost changes | MySQL: stops before the next lands. PostgreSQL: [so it does](../zero-dates-and-moved-slots.md) | `norAfterATransactionThatTheConnectorHasSkipped`; `DebeziumOriginIT.anOffsetThatIsAdvancedLosesNoRow` |
| K6 | A connector ran with other settings than its file | Found by the comparison | `DebeziumOriginIT.aConnectorThatDiffersFromItsFileReplacesNoNull` |
| K7 | Writes that were not logged as rows never came | As a statement: stops before the next lands. Unlogged: found by the comparison | `DebeziumMySqlIT.norAfterOneThatIsLoggedAsAStatement`, `aWriteThatIsNotLoggedIsFoundThoughTheServerStaysQuiet` |
| K8 | The rows of a brief partition stayed | Found by the comparison, if the statistics miss it | `DebeziumOriginIT.aPartitionThatComesAndGoesLeavesNoRow` |
| I9 | Updates were lost under `PARTIAL_JSON` | Stops before the next lands | `DebeziumMySqlIT.nothingLandsAfterAnUpdateThatOneSessionHasLoggedInPart`, `aServerThatLogsAllUpdatesInPartIsNotFollowed` |
| I4 | A `FLOAT` was rounded, a zero date became 1970, an array's bounds were lost | A `FLOAT`, [a zero date](mysql-wrong-and-fresh.md), and any value in a snapshot, stops before it lands. An array is found by the comparison | `aFloatIsNotRoundedByASnapshot`, `aZeroDateDoesNotLandAsTheValueThatIsSentForIt`, `oneInASnapshotNeverLands`; `DebeziumOriginIT.anArrayThatBeginsAtZeroIsNotShifted` |

**Open: those that the comparison finds have landed by then.** An unlogged write has no record.
To keep them out, each transaction would have to wait for a reading of its rows at the origin, or for an unlogged write of all rows. A row that has changed again by then cannot be checked at all. We did not build that.
