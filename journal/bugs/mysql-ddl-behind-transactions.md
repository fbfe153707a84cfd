# K9: MySQL's later transactions could land before the stop for its DDL

**Found by** the developers, by reading. It has not been shown with a real connector.

**Causes.** A round asked the brokers for the ends of all partitions at once, and they answer at different moments. So a transaction's end could be in a round, and DDL that Kafka already had before it not.
And nothing counts the records of DDL, so one that the producer has yet to deliver cannot be known of.

**Fix, of the first.** `Intake` asks for the end of the topic of transactions before the others. No test shows it, as that needs brokers that answer in a chosen order.

**Fix, of the second.** A transaction waits for the DDL of its source's tables that [MySQL's own list of events](../looking-at-the-origin.md#mysqls-list-of-events) has before it.

**Test.** `DebeziumOrderIT.alsoIfThatDdlReachesKafkaAfterThem`.

**Cost.** One more request to Kafka in each round, and one or two to MySQL.
