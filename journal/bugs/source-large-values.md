# W6: a source stored NULL, or a stale value, for a large value

**How it showed.** A row that an update brought into a publication's filter had NULL for its large text. After a rejected update, the next
one took its large value from the row here, and made a row that the origin never had. Debezium's placeholder did the same.

**Cause.** The server sends the first as an insert that leaves the value out. And `Sink.current` did not know that a row was stale.

**Fix.** Such an insert has the table copied again; to fetch the value would give that of a later time. `StaleRows`, committed with the
position, has the keys whose last change was rejected, and a change that needs such a row is rejected too.

**Tests.** `PostgresSourceTest`, `KafkaSourceIT`.

**Cost.** A copy for each such insert, unless the replica identity is `FULL`. Up to 500 hashes for each table in the source's record, in a
field that older releases skip. Beyond 500, PostgreSQL's table is copied again, and Kafka's changes that leave out a value are rejected until [a reset](kafka-reset-forgets-stale-rows.md).
