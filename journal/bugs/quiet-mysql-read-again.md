# I17: reading a table again stopped a quiet MySQL source, and blamed Kafka

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** MySQL had had no transaction since the snapshot. Widening a column, or adding a table, stopped the source with "Kafka has repeated others".

**Cause.** A table that is read again gets its snapshot's rows along with the first transaction. With none, it counted as having reached the others at once, and the rows then seemed late.

**Fix.** `OriginReader` takes the snapshot's rows before it lets the table join the others.

**Test.** `DebeziumOrderIT.aTableIsReadAgainThoughMysqlHasHadNoTransactionSinceItsSnapshot`.

**Cost.** None.
