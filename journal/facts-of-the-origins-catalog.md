# The facts of the origin's catalog

**The problem.** Eight bugs of sources through Debezium had one cause: the reader guessed from a record's shape what only the origin's catalog can tell.
A null might be an unchanged array, a missing field an excluded column, and a key of 0 a column that the log does not have.

**The design.** `TableFacts` holds what is known of one table: its replica identities, a few traits of its columns, and when each later column was added. A reader gives it to
the table's `Target`, where the rules are. It has three suppliers: a direct source's own query, the same query within Debezium's heartbeat, and MySQL's DDL. A login to a
connector's origin could be a fourth. A snapshot's rows now wait for the definitions of their tables, which PostgreSQL's connector sends only after them.

## Changing the heartbeat's query
The identity, a partition's default and the row type are not in the query of `b213ac10`, and no record shows them. That release takes any other query for a lapse, which only a new snapshot mends.

| Option | Why not, or why |
|---|---|
| Demand the new query at once | The source stops whenever an upgraded node coordinates. If the user obeys, it loses its position when an old node does |
| Accept both for good | A source that was upgraded goes on deleting wrong rows, in silence |
| **Accept both at feature level 4. At level 5, stop without noting a lapse until the query is replaced** | The source runs through the upgrade, and keeps its position. It costs one stop, whose message names the step |

`enable.time.adjuster=false` is phased in the same way. Records that were sent under the old query are judged without the new facts, so only a new snapshot mends rows that were already wrong.

## When a column was added
We first meant to compare transaction numbers with that of the `ALTER TABLE`. They are not in the order of commits, so a busy table would have stopped falsely. A column is dated
instead by the first reading that shows it, and a record from before that reading may lack it. Rows can be written between the `ALTER` and the reading, so the column counts only if the connector's lists let it through,
and if no record of that time has a field that the catalog never had. The lists are those that the connector has when the source takes the reading. So a source that is first declared, or reset, after a list was changed
can still take a row of that one interval for NULL.
