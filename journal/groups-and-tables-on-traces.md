# Groups, indexes and tables on traces

## The problem
The row engine kept one record for each group, and read, changed and wrote it for every change. A minimum had inline values, an overflow space and a segment, and three classes merged them.
Groups took 1,760 lines, twice over for epochs and backfills. These choices were made by reasoning. The engine as a whole was timed, and no alternative below was.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a write to groups store? | Only what it adds. The old row is read just to tell a reader, and only in the columns that readers use | The new totals. That needs a read for every write, also in the many stores that nothing reads |
| Where is a `MIN`? | It is the first of the group's values, in their own trace | A cached copy beside the totals. It saves a probe, but does not add up, so a backfill could not attach it |
| Where does an added total go? | A new trace beside the others. `TotalsRouting` divides each epoch's additions between them | Widening the one trace. Every run would need its own map of columns |
| And a dropped one? | Its trace goes if it is alone there. Otherwise its column stays, and new groups have zeros in it | Rewriting the trace, which would make dropping a column cost a scan |
| Does an index read before it writes? | Only while a patch may make a weight negative | |
| How does a table gain a slot? | Each row keeps the number of slots that it was written with, which packs into nothing | Filling in the missing value at a write or merge. That is wrong if a migration rolls back and another gives the slot a different default |
