# What is whole and current

**The problem.** Twelve places each asked a snapshot a few of seven questions, and a stopped source was in no snapshot at all. So
`DELETE FROM notes WHERE usr NOT IN (SELECT id FROM users)` deleted valid notes while `users` was being copied or had stopped, and `verify`,
`diff`, audits, splits and backups took such rows for right. An independent test (model-run) showed each: see [the bugs](bugs/acting-on-a-partial-answer.md).

**The decision.** `Standing.of(name, snapshot)` is sealed: current, resuming, stale, partial, earlier or unreadable. Whatever stores or judges an
answer asks it for an objection. A query, a subscriber and a backup go on, and say what is lacking. `StandingTest` is the table of states and consumers.

## When is a source stale?
| Option | Why not, or why |
|---|---|
| Only when it has stopped | An origin that is out of reach, or a dead connector, leaves the same rows |
| Whenever it is not streaming | Every failover and every edit of a table would warn every reader, though the rows are under 10 s old |
| When it is over 10 s behind | Just after a reconnect it streams and is 2 s behind, and still lacks what came in the outage. A write that had waited for it would delete the very note that it waited for |
| **Chosen:** as `status` says, and until its run has read all that came before it began | Reads are silent while it only resumes. Writes wait for that too |

The coordinator judges this where the sources run, and puts it into the frontier. It asks twice: before it takes the point that a flushed read
must cover, and when it answers. With only the second, a source that caught up in between would pass for current at a point that lacks its commits.

A source that streams may still be up to 10 s behind, and a write that reads it acts on that. Waiting for the origin's end at each such write would close this, at a
heartbeat's cost for each. We did not try it.

## How long to wait
30 s, as `FLUSH` does. For a source it also counts from when the trouble began, so an origin that has been down for an hour fails a write at once, and
`verify` does not wait again for each view. A new coordinator and a command each start it afresh. A stop and a rebuild are not waited for.

## What we left
- **A backup does not refuse a partial table.** One origin that is down in its first copy would otherwise leave all clients' tables without a backup. It names the table, and the restored source goes on warning.
- **A write's own table is not judged.** The rows that keep a source from its first copy must remain deletable. Any other write of a followed table is refused anyway.
- **A rejected change does not make its table stale.** A topic of events never sends that key again, so one bad record would fail every later audit and `INSERT ... SELECT` for good, for users who chose `rejects` in order to go on. This stays open.
- **A split that is not held swaps though its source has just fallen behind.** One whose source has stopped is rolled back, and a hold stays held in both cases.
- **A sink's marks go on** behind a stopped source. They are points of the cluster, and its view may read other tables too. `status` shows the source.

None of this was timed. A cluster without sources or stopped views does no further work for a read than two empty lists.
