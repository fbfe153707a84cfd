# A1: a source's view was called fresh while it showed a part of the first copy

**How it showed.** A client waited for `fresh`, and counted 419,829 of 500,000 rows. A Kafka source said `streaming` before it had read anything.

**Cause.** The state changed when the copy was committed, and not when it could be read. Kafka's reader had no state for its first read.

**Fix.** `Sink.report` keeps the earlier state until the last commit before `streaming` is published. A Kafka source is `copying` until it has once reached its topics' ends.

**Tests.** `PostgresSourceTest`, `KafkaSourceIT`.

**Cost.** `streaming` comes up to a second after it is true.
