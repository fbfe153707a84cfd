# Kafka's transactions landed record by record

**How it showed.** A reader saw a part of a transaction, and a source that stopped at its second record kept the first.

**Cause.** The source committed after any record. Kafka's consumer gives neither a record's producer nor the markers that end transactions.

**Fix.** After each fetch the source asks the brokers whether a producer has used transactions in those partitions. If so, `TransactionGate`
holds all commits until the source has read to the end of every partition, counting the records of open transactions. That is a
place between transactions: a record is fetched only after its transaction was committed, and so after all its others were written.

**Tests.** `KafkaSourceIT`.

**Cost.** One more request for each fetch, and two while the gate is closed. With transactions, a backlog is one commit, which a failover
begins again. A transaction that is left open holds up all of the source's topics until it ends, where it used to hold up its own partitions.
Topics that never pause land every 3 s or so, and no longer every 100 ms.

**Still open**, each with a test that is expected to fail:
- *Topics that never pause.* The gate then opens after 3 s. No place need exist: if each transaction has a record between two of the one before,
  every prefix of the log splits one, and to apply them in another order changes the result where they share keys. Between transactions
  that only follow each other closely a place does exist, but finding it takes the markers, which no public interface gives.
- *Debezium's.* A topic with one record of a transaction is the same whether that was all, or the connector has yet to send the rest.
  The first must land and the second must not, so no reader of these topics can do both. It would take the connector's optional
  topic of transactions, and a setting that names it.
