# I6: through Debezium, writes were lost while a table briefly had another name

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `RENAME TO work`, an `UPDATE`, and `RENAME TO t` ran between two heartbeats. The old values stayed.

**Cause.** The changes went to another topic, and the heartbeat's facts were the same before and after.

**Fix.** `StampWatch` reads which transactions last wrote the table's row type and its schema. If those change, [the rows are compared](../looking-at-the-origin.md#a-doubt-is-settled-and-not-guessed-at) before more land.
The first fix stopped at once if the row type had changed and the owner had not. That missed a schema's renaming, and stopped for an owner that was changed back (N-S7).

**Tests.** `DebeziumCatalogIT.aTableThatHadAnotherNameBetweenTwoHeartbeatsStopsTheSource` and `soDoesOneWhoseSchemaHadButNotIfNothingWasWrittenMeanwhile`.

**Cost.** A new owner, or a grant on the schema, holds the source for one reading of the table.
