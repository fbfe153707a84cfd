# K9, A6, A7: a load was sliced, or not, by the cost of other rows

**How it showed.** A `COPY` of costly rows stopped all writers, or all views, for 14 to 43 s: when it had under 300,000 rows (A7), when cheap
rows of another table had come before it (A6), and when its files had been cut for a quicker pace (K9).

**Cause.** One pace, learnt from whatever came last, decided whether a load was large, how its files were cut, and how many rows might be
unpublished. An epoch took whole files, and the load's own rows counted against the other writers.

**Fix.**
- `LoadPace` keeps a speed for each set of tables, and forgets it when the dataflow changes. A load is large unless that speed says three
  seconds or less. With no speed it is large from 25,000 rows, which is about what a transaction holds without being a load.
- A large load begins with 2,000 rows. Each later part is sized for half a second by the last, and has 50,000 rows at most, as the next
  rows may cost more. The ledger divides a slice for that: a `Portion` names a range of its files' rows.
- Its rows count neither against other writers nor in their pace.
- Loads that are taken whole are admitted by their own speed too, or several at once would do what one large one did.
- A large load can now have few rows, so the gateway asks whether its load is one, and then waits until it can be read. That wait also ended when the
  coordinator died after more than 12 s of it, which is the early acknowledgement that was seen beside K11.

**Why not every load?** There is one large load at a time, so a source's batch would wait for all of somebody's purge. Several at once would
need a point that is in the middle of none, and steady loads never leave one. So a guess remains for loads under 300,000 rows: it is wrong if a table's
rows suddenly cost many times more, or if a first load of under 100,000 costly rows comes beside a large load of other tables.

**Tests.** `CostlyLoadTest`, in which the simulation charges time for each row; `WriteSenderTest`; `LargeLoadTest`. The storms with large loads now divide slices.

**Cost.**
- More loads are large: a table's first of 25,000 rows or more, those that take over three seconds, and all of 300,000. These go one at a time, and
  [their rows are locked meanwhile](writes-behind-a-load.md), where before all writers waited. Bulk speed was not measured.
- A file is read once for each of its parts, and each load's commit takes one more call to the coordinator.
- `Portion.range`, `AdvanceLoad.dividing` and `is-loading` are new at feature level 2. At level 1 a part is at least one slice, and a large load of
  under 200,000 rows is acknowledged at its commit.
