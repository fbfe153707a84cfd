# A source kept rounded values in a widened column, and a default that had been dropped

**How it showed.** A tester of the connectors widened a `NUMERIC(9,2)` at the origin, inserted 1.2345, and then widened it here. Both sides had one definition, and the row
had 1.2300 for good. So it was from `DATE` to `TIMESTAMP`, and with Kafka. The same tester added a column here with a default, dropped the default, and added the column at the origin.
The old rows kept the default, where the origin had NULL.

**Cause.** Whether to copy again was decided by the table's present definition, which does not say what its rows were given under an earlier one.

**Fix.** The source's record lists the columns in which a value was rounded, and those that have had a default (`InexactColumns`). It commits with the rows.
If one of the first gets a type that keeps more, the table is copied or its topic read again, as for a new column. If the topic has lost its beginning, the source stops until it is reset.
One of the second needs a copy when the origin gains it.

To refuse every value that is rounded would stop those who want a coarser type. To read again after every widening would stop a source with an expiring topic for nothing,
and would read Debezium's precise decimals at another scale than they were written in.

**Tests.** `InexactValuesTest`, `KafkaSourceIT`.

**Cost.** A new field in the source's record, at level 3. A value for a column with a scale, a precision or a length is parsed twice, until one has been rounded.
Earlier releases noted nothing. A PostgreSQL source takes their numbers and times to be rounded, so the first widening costs a copy. A Kafka source takes them to be exact,
and neither knows of a widening before the upgrade. A reset mends those.
