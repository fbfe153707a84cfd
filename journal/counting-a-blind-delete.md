# What a DELETE by key counts

**Since replaced.** The count that this page chose was wrong between connections. [It is now exact](bugs/delete-count.md).

**Problem.** It reported the number of keys named, whether or not they had rows. Programs test that count, and ORMs raise an
error on it. Yet it must stay blind, as ingest depends on its neither waiting for an epoch nor conflicting.

**Options**, which were reasoned and not all built.
- *Read as an `UPDATE` does.* Exact, but each statement waits for an epoch, 90-210 ms, and can fail with `40001`.
- *Read as a `SELECT` does.* That waits until the connection's own last commit is published, so an ingest connection would send one
  statement an epoch.
- *Read the published point, and remember the rest.* Chosen. A connection keeps a hash of each key that it has committed in the
  last ten seconds, with whether it has a row, and lays those over the answer. The keys go to their shards in one request for each node,
  where a scan for each key took 0.9 s for 5,000.

**What it costs.** We took the extra round to be cheap. It was not: asking the coordinator for a confirmed frontier in each statement
took Larkspur's median acknowledgement from 19 to 70 ms on five machines. A node now uses a frontier that is up to 100 ms old.

**When nothing can be read.** At first it gave up after 5 s, counted the keys, and warned. The audit met that warning in a partition, and
it was right to object: a fault may cost time, but not a right answer. So it now waits for a failover, and fails as a read does after that.
A writer that deletes by key is therefore held up by any node's death, and not only the coordinator's: for 1.6 to 4.9 s in three runs on a
busy machine. It still warns where waiting would be for long: behind a large transaction, and when an internal error stops every epoch.
