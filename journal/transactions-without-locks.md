# Transactions without locks

*Since then a `DELETE` by key [counts its rows](counting-a-blind-delete.md), and updates may be [of any size](large-updates.md). Those by key [wait for no epoch](small-writes.md).*

Except where a number is given, this was reasoned and then tested for correctness, and no alternative was timed.

**Problem.** Writes are acknowledged before they are computed, so no node knows a row's newest value when a write arrives.
Yet `UPDATE t SET n = n + 1` must lose nothing, and ingest must not pay for that.

**Choice.** Writes wait in the session and are committed as one. Those that need no old row are blind. The rest read a
flushed snapshot and name the keys that they wrote or looked up, absent ones too, and the commit fails if any has been
written since. Locks were rejected because they would have to survive failover, and ingest would have to check them.
The price: a contended key takes about one reading write an epoch, and a `DELETE` by key cannot say how many rows it found.

**Measured** on three local nodes, on a busy machine, one run each. An `UPDATE` of one row took 90-210 ms, as it waits
for epochs. Four clients incrementing one row did 22 a second; 5 of 95 statements ran out of retries, and none was lost.
`ON CONFLICT DO NOTHING` of 5,000 rows took 6.6 s with one lookup after another, and 0.9 s with 128 under way at once.

**Reading one's own writes.** The obvious way is to patch scans of a written table's store. But a view that only filters
scans that same store, so some views would show uncommitted rows and others not, depending on the plan. The patch
therefore hangs on an alias of the store that only the table's name leads to. No view shows uncommitted rows, and reading
one after a write warns. An error was rejected, as it would forbid "write, then consult an unrelated view".

**Memory.** If loaders simply waited for a shared budget, sixteen half-finished `COPY`s could hold it all and wait for
ever; if they failed at once, parallel loading would be a matter of luck. So one transaction at a time may overdraw and
finish, which bounds the total at twice the budget. The first 128 KiB is free, so small writes never queue behind loads.

**Cancelling.** We first polled a flag between scanned rows, which misses a join that is busy in memory. Interrupting the
thread at any time is wrong too: it closes a virtual thread's socket, and makes a commit's outcome unknown. The thread is
now interrupted only while it waits for a snapshot or pulls a row.

**Retrying.** Only a statement that is its whole transaction can be run again unseen. In the extended protocol that is
not known at Execute, so the server looks at the next message's type: if it is Sync, it commits before it answers.

**Surprise.** We took it that drivers need no `pg_catalog` for plain statements. The JDBC driver queries `pg_type` on
meeting an INTERVAL, even just for `getColumnType`. We first matched those three texts; now the
[system tables](system-tables.md) answer them.
