# I2, I8, I18: a field that older records lack was judged by guesswork

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A column that was added here became NULL in older rows, though the connector had only left it out (I2), or a partitioned table had got it with a default (I8).
One that really was NULL stopped the source, if no row had been written since the origin added it (I18).

**Cause.** `AbsentFields` excused a lacking field once a later record had it without a default. The heartbeat read `atthasmissing` of the root, and PostgreSQL sets that only in partitions.

**Fix.** A source with a `connector` takes NULL for a lacking field, and [compares the table with its origin](../looking-at-the-origin.md#a-doubt-is-settled-and-not-guessed-at) before the column can be read.

The first fix went by the time at which the origin had added the column, and by the connector's lists as they were when the source read that. An independent test (model-run) showed that it left NULLs if the lists had changed
in between (N-S1), and stopped for a column that was added and then renamed (N-S4). Those times and lists are gone.

**Tests.** `DebeziumCatalogIT.aColumnIsNotNullInOlderRowsJustBecauseTheirRecordsLackIt`, `itIsIfTheOriginHasAddedItSoThoughNoRecordHasItYet` and `alsoIfItWasRenamedAfterThat`; `AbsentFieldsTest`.

**Cost.** Adding such a column takes one more reading of the table on both sides, which the migration's estimate leaves out.
