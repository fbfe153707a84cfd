# K9, in part: MySQL's later transactions could land before the stop for its DDL

**Found by** the developers, by reading. It has not been shown with a real connector.

**Causes.** A round asked the brokers for the ends of all partitions at once, and they answer at different moments. So a transaction's end could be in a round, and DDL that Kafka already had before it not.
And nothing counts the records of DDL, so one that the producer has yet to deliver cannot be known of.

**Fix, of the first.** `Intake` asks for the end of the topic of transactions before the others. No test shows it, as that needs brokers that answer in a chosen order.

**Cost.** One more request in each round.

**Left.** The second, which only the origin can tell of: `DebeziumOrderIT.alsoIfThatDdlReachesKafkaAfterThem` is expected to fail.
