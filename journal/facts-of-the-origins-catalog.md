# The facts of the origin's catalog

**The problem.** Eight bugs of sources through Debezium had one cause: the reader guessed from a record's shape what only the origin's catalog can tell.
A null might be an unchanged array, a missing field an excluded column, and a key of 0 a column that the log does not have.

**The design.** `TableFacts` holds what is known of one table: its replica identities, and a few traits of its columns. A reader gives it to
the table's `Target`, where the rules are. For PostgreSQL one query supplies it, to a direct source and through [the login to a connector's origin](looking-at-the-origin.md). For MySQL its DDL does.

## What we tried first
**The same query within Debezium's heartbeat.** `b213ac10` takes any other heartbeat than its own for a lapse, so both had to be accepted until all nodes were upgraded, and every user then had to replace it. The login made that needless.
`enable.time.adjuster=false` is still phased in that way: at feature level 5 a source stops for it without noting a lapse, and keeps its position.

**The time at which each column was added,** to excuse the records that lack it. Transaction numbers are not in the order of commits, so we dated a column by the first heartbeat that showed it.
Rows can be written between the `ALTER` and that heartbeat, and [each rule for those was wrong in some case](bugs/debezium-lacking-fields.md). The rows are now compared instead.
