# Sources keep a checked contract

**The problem.** A real Debezium 3.7.1 with its default settings was run against Shunt for the first time, and tables went wrong while their source said
`streaming`: a column whose name differed in case was NULL, a rename wiped stored values, `TRUNCATE` never came, and NULL came as the column's default.
Each earlier fix had narrowed one guess. This entry has the parts that are checked outside the stream of records.

## Columns
| Option | Why not, or why |
|---|---|
| Go on filling a lacking column with its default, and warn | The table is wrong while it is called fresh |
| Stop at any whole row that lacks a column | Right in mid-stream. But a topic that is read again has rows from before an `ADD COLUMN`, and could never be read |
| **That, but a reading from the beginning may excuse older rows** | Chosen. They are NULL at the origin too if the later schema has no default, and no other field went as this one came |

A mapping takes a list of names. With one name, the remedy for a rename at the origin broke the next reset, whose old records have the old name. It also could not be told
from pointing a column at another one, which leaves the old values behind. With a list the user says that the names are one column's, and an origin that has both stops the source.

A PostgreSQL table can no longer have a followed column that the server lacks. So the code went that let the server gain one without a copy, with its proofs about
the order of columns. **The cost:** adding a column on both sides always copies the table.

## The connector
No record shows a skipped `TRUNCATE`, so the configuration is read. The verdict is stored in the source's record. That lets a new coordinator go on while Kafka Connect is down, and a
change of verdict fences the running reader as any change of the record does, so the reader has no code for it.

- The worker's converter cannot be seen through the REST API. The connector must name its own.
- We first demanded schemas always. A declaration can vouch for decimals, so that is allowed, and a later change of the column's scale stops the source. It cannot
  for times: `timestamp(3)` comes in milliseconds and `timestamp` in microseconds, in one row.
- A connector that has failed leaves its topics quiet, which looked fresh. Its idle time now counts as lag.

**Values that it cannot convert.** Debezium sends NULL for a `NUMERIC` that is `NaN`, and `{NULL,NULL}` for `{{1,2},{3,4}}`. We tried `event.converting.failure.handling.mode=fail`: it stops the whole connector at the first
and not at the second, and also at any update that leaves a large `float8[]` alone. `decimal.handling.mode=string` sends `NAN`, which stops only the source, so that is demanded where a decimal may be NULL.
A record that looks like either loss is unreadable, which also catches those from before the connector was mended. **The cost:** so is an array that really has only NULLs.

**What is left.** A default in place of NULL, or a skipped `TRUNCATE`, from before a connector was mended shows in no record.

## Clients' writes
| Where to refuse | Why not, or why |
|---|---|
| In the session | A gateway that is no voter has no ledger, and a cache would leave a window |
| In the ledger | It would decide otherwise about the entries of an old log, and lose acknowledged writes |
| **In the coordinator's intake** | Chosen. Nothing is logged, and it is off the path unless there is a source. The error comes at the commit |

A removed source keeps its tables, as it goes on from its position if it is declared again.

## The synchronous standby
A source that could be its origin's standby had to confirm commits that it could not yet see, and guess from `pg_locks` whether they had edited the catalog. It
[still hung](bugs/copy-waits-for-its-own-standby.md). It now stops while `synchronous_standby_names` can choose it, and that code is gone. **The cost:** a server that says `*` must name its standbys.

## The outside check of real origins
Its 51 cases were run unchanged at `21bf25e9`, and 48 passed. The other three pass in a copy with two changes:
- `FAITHFUL` gains `'decimal.handling.mode': 'string'`, and the two cases of `07` that are about precise decimals keep `precise`. Without it `sample/postgres-types` is refused, as a precise NULL may be a `NaN`.
- Its wait for a resumed connector also accepts the line `Searching for WAL resume position`. With transaction metadata, Debezium logs `Processing messages` only at the origin's next write, so both `04-*-repeats-rows` never began.
