# I2, I8, I18: a field that older records lack was judged by guesswork

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** A column that was added here became NULL in older rows, though the connector had only left it out (I2), or a partitioned table had got it with a default (I8).
One that really was NULL stopped the source, if no row had been written since the origin added it (I18).

**Cause.** `AbsentFields` excused a lacking field once a later record had it without a default. The heartbeat read `atthasmissing` of the root, and PostgreSQL sets that only in partitions.

**Fix.** A source with a `connector` goes by [the facts of the catalog](../facts-of-the-origins-catalog.md): a record may lack a column only if it is from before the origin added that with NULL in all rows. Defaults are read for all partitions.
A column that the table follows already is not judged again, so positions of `b213ac10` need no dates for those.

**Tests.** `DebeziumCatalogIT.aColumnIsNotNullInOlderRowsJustBecauseTheirRecordsLackIt` and `itIsIfTheOriginHasAddedItSoThoughNoRecordHasItYet`; `AbsentFieldsTest`.

**Cost.** A column that the origin added before the upgrade, and that is added here after it, stops the source until a reset. A partitioned table needs a new snapshot too.
