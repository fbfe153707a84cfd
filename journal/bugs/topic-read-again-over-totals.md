# T3, C1, N1: a topic that was read again counted rows twice, or not at all

**Found by** an independent test (model-run).

**How it showed.** After `reset-source`, an expired order was back as its earlier, open record, and was counted again. An old tombstone deleted a row that was due and not yet counted.

**Cause.** A reading applied every record as if it were new. A key's last record was rejected as late, which left what its earlier ones had done. The log takes no row behind the frontier, so a due one could not be put back.

**Fix.** In a table with totals, the old rows decide what became of a key (`Replay`, `DueRows`). A record that has landed touches neither a due row nor a key whose row has gone, which also covers a new
`retention_column`. If the key is stale or has been edited, the records are applied, and a late one takes the earlier ones back. If the source has no position in this topic, only the last record of a due row counts.
An expired record is no longer listed as a reject, so such a source needs no table of rejects to be reset.

The fill of a new column had left due rows with its default, which totals over that column would count. The swap now waits until they have expired.

**What is left.** Removing the retention forgets the frontier. If it is then added on another column, a counted row can come back when the key is edited too, or over 500 rows are stale. A column that is added without a fill leaves due rows with its default.

**Tests.** In `EditedTopicIT`: `aRowThatHasBeenCountedDoesNotComeBack`, `aRowThatIsDueOutlastsAnOldTombstone`, `aNewColumnWaitsForTheRowsThatAreDueAndCannotBeFilled`.

**Cost.** One more scan of the table, and a scratch file of its keys. A new column waits for as long as expiry has stopped.
