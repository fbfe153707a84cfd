# What a DELETE by key counts

**Problem.** It reported the number of keys named, whether or not they had rows. Programs test that count, and ORMs raise an
error on it. Yet it must stay blind, as ingest depends on its neither waiting for an epoch nor conflicting.

**Options**, which were reasoned and not all built.
- *Read as an `UPDATE` does.* Exact, but each statement waits for an epoch, 90-210 ms, and can fail with `40001`.
- *Read as a `SELECT` does.* That waits until the connection's own last commit is published, so an ingest connection would send one
  statement an epoch.
- *Read the published point, and remember the rest.* Chosen. A connection keeps a hash of each key that it has committed in the
  last two seconds, with whether it has a row, and lays those over the answer. The keys go to their shards in one request for each node,
  where a scan for each key took 0.9 s for 5,000.

**When nothing can be read.** A `DELETE` is how one mends a view that stops every epoch, so it cannot depend on reading. Giving up at
once would make every failover spoil counts. It waits 5 s, which covers a failover, and then counts the keys and warns.
