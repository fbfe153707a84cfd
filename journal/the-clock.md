# The time in a view is a table

**Problem.** Views were to use `now()`, with every read still of one point, and without rewriting state each second.

**Options** for where the time comes from, which were reasoned and not all built.
- *A field of each epoch.* Replay, backups, holds and rebuilds would each have to learn of it.
- *A migration each midnight.* It would wait behind holds, and fill the history.
- *A table that the coordinator writes.* Chosen: a tick is a write, and has all of a write's guarantees. Each adds its own row and
  deletes earlier ones, and the clock is their maximum. So a deposed coordinator's late tick cannot turn it back, and no tick reads or conflicts.

**Call or join.** Joining the clock everywhere would index a whole table, on one shard, for `now() AS loaded_at`. So the time stays a call
that a read fills in. If the plan then has a store that evaluates a call, that call's view is planned again with joins. If one is left,
the change is refused. Looking at the plan is exact, where an analysis of the query would have to guess what the layout stores.

**Comparisons.** Rows join their minute, and minutes their day. Only the minute with the cutoff in it is told the cutoff.
That needs no new operator, such as a range scan of an ordered index, and in return looks at a minute's rows each second.

**Wrong guess.** We took a `GROUP BY` to be enough to store those small relations. The planner saw that it changed nothing, and removed
it: a tick then wrote 3,715 to 7,425 entries over a table of 3,000 rows. With `Sort.fence` it reads and writes under 200, for all 20 queries of `ClockTest`.

**What it costs.** A formula over the time has no check, which would visit every row each second, so [each read looks for its failures](bugs/failures-beside-the-time.md).
