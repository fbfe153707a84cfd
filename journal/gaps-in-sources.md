# Changes that a source's stream does not tell of

PostgreSQL sends nothing when a table leaves its publication or a partition is truncated, and Kafka's consumer reads on
into a new topic of the same name. Each left a table wrong under a status of `streaming`. The choices below were reasoned;
`PostgresSourceIT` and `KafkaSourceIT` bring each case about on a real server.

## PostgreSQL
- **Asking whether the table is published now** misses an edit that was undone between two looks, or while the cluster
  was down. So the position holds identities that no edit brings back: the `xmin` of the publication's row, and the OIDs of
  the rows that put the table in it.
- **A truncated partition has a new file.** So have all of them after a `TRUNCATE` of the whole table, which is sent, but
  later than the catalog shows it. So a look is judged only when the stream has passed its place, and a streamed truncation
  accounts for the files that its own transaction made. `VACUUM FULL` of a partition cannot be told from a truncation,
  and stops the source needlessly.
- **Event triggers** would be exact for DDL, but need a superuser and objects in the user's database.

## One huge value
The driver allocates a message's whole length before it reads it, and has no limit for `COPY` or replication. Counting
bytes in a socket factory comes too late for that, and sees only TLS. A row filter on the size would change the user's
publication. `MessageLimit` follows the frames above TLS and holds back the last byte of a length that is too large. It
reaches one field of the driver by reflection, so a new driver that moves it fails every test of this source.

A value of 600 MB now stops the source of a node with 2 GB, in the stream and in a copy. One of 400 MB over TLS, on a node
with 1 GB, was tried by hand.

## Kafka
The position has the topic's id, which is asked for again before each commit. That is a round trip for each topic and
batch, whose cost was not measured. A partition that appears later is read from offset 0, and no longer from
whatever is left of it.
