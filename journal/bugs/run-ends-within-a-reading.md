# A run that ended within a reading of the catalog left its source waiting

**Found by** an independent test of sources (model-run), as a lead from reading the code.

**How it showed.** After a failover or an edit, a Debezium source said that its topic "lacks some of the heartbeat's readings", and landed nothing until the connector was restarted.

**Cause.** A reading is several messages, and the position could be saved between them.

**Fix.** `SchemaWatch` saves the place at which an unfinished reading begins.

**Test.** `DebeziumOrderIT.aRunThatEndsWithinAReadingOfTheCatalogLosesNoPartOfIt`.

**Cost.** None.
