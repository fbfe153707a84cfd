# Debezium's snapshots are taken from its notifications

**The problem.** After [transactions were committed by their ends](debezium-by-its-ends.md), five kinds of wrong rows were left that a source did not notice. Four had one cause:
a snapshot was inferred from its rows, which have marks but no count, and of which an empty or omitted table has none. We searched the connector's other topics every 5 s,
and read everything again when a row came late.

## Options
| Option | Why not, or why |
|---|---|
| More inference from the rows | An omitted table and an empty one have the same records. |
| Ask the origin, and compare | It needs a login there, and whoever has one can use the PostgreSQL source. It cannot read the origin as of the source's position. |
| Have the heartbeat's query send the catalog | It would show `DROP TABLE`. But `VACUUM FULL` looks like a rewrite, and would cost a snapshot of every table. It does nothing for MySQL. It was [added later](debezium-reads-the-catalog.md). |
| **Demand notifications** | They give each start of the connector, and each snapshot's beginning, tables, counts and end. |

A row belongs to the snapshot between whose two notifications the connector stamped it. No row is taken before the snapshot is over, so one that was abandoned needs no undoing.
The price is that a first load begins only when the connector's snapshot has ended. A change is held until the first notification of its run has come, which a stalled partition could delay.
`OtherTopics`, `SnapshotWatch`, `SnapshotShare` and `LateRow` are gone, and so is taking over a position that has only offsets.

Demanding a new setting also dates the records: a snapshot from before a connector was mended has no notifications.

## A snapshot on a slot that exists
We looked for a sign of it in Debezium 3.7.1's source, and found none: the rows' LSN is the slot's or the server's, and they look alike. A notification that was left open shows a crash
in mid-snapshot, but not one just after it, nor a slot that was made by hand.

So every snapshot of PostgreSQL's is treated as one. Repeating all the transactions that it overlaps leaves a table with a key right, so they land with it. The first end whose commit is later than
the snapshot says that they have all come. A quiet database has none, and no wait may end by a timer, hence the heartbeat's query. The bound is the rows' time, which is the origin's, plus the
snapshot's duration by the connector's clock, so the clocks need not agree.

A table without a key cannot be repaired. Stopping at any insertion during a snapshot would stop every busy table of events, so it stops only at one that equals a row of the snapshot.

## Wrong guesses
- *Records after a snapshot that is known can be judged before it is begun.* With an empty snapshot of another server, the next change passed for a repeat and was dropped. A test found it.
- *A notification is harmless.* It carries the connector's offset, and the first has an empty one. By its source, a connector that dies just then skips its snapshot. We did not see that happen. The source stops at it.

## Rows from an earlier release
An upgrade reads every source again, which deleted what clients had written into its tables.

| Option | Why not, or why |
|---|---|
| Stop every source until a person chooses | Nearly all have no such row, and PostgreSQL keeps its log meanwhile. |
| Keep the rows that differ aside | A table must be in the graph, and a file would be on one node. |
| **Compare before the commit, and stop if a row would be lost** | The origin moves on during an upgrade, so keys that it has changed since the position are exempt. The old release would have overwritten those too. |

Other stops advise a reset, so a reset gives the rows up only after they have been named.
