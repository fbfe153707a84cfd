# One large failing row stopped all views (D6)

A row of 1.8 MB that five views could not cast went into the log twice for each, with every publication. The entry was too large, so no epoch
was published again.

`Checks` now keeps the first 400 characters of the message and of the row, and cuts between characters.
A worker also lets go of the epochs that ended generations never published, which used to pile up with each replay.
The tests are `NodeLimitTest.aFailureShowsOnlyTheStartOfALongValue` and `EpochStatesTest`. The cost: such a message is shorter than PostgreSQL's.
