# Updates and deletions of any size

**Problem.** A transaction that read stayed in memory and listed every key in its commit, so a purge of 2M rows was refused, and
stopped a source. And since the log did not see a load's keys, any `COPY` made every open purge of that table fail.

**Rows** were the easy part: they go into a [load](loads-as-files.md). What a statement must remember by key, and the index by which a
transaction reads its own writes, move into a RocksDB instance of their own beyond 10 MB. A plain `UPDATE` or `DELETE` needs neither.

**Conflicts** were the question. The options were reasoned, and only the last two built.
- *Compare and set on the shards:* skip a row that is no longer as it was read. It never conflicts, but loses an update if the other
  writer read too, and the count is wrong.
- *A Bloom filter in the commit.* With 10M keys, 8 MB give 4% false matches, and 60,000 keys are tested each second.
- *Locks* would have to survive a failover, and ingest would have to wait for them.
- *The least and greatest key.* A few bytes, and they can be kept for long. They are enough for a purge of old ids beside new ones,
  and useless for random keys.
- *Hashes.* Exact, but 8 bytes a key.

So the ledger has hashes for the last million keys, and bounds for far longer. A load sends hashes if it has at most 400,000 rows and
somebody has read in order to write lately, so a first bulk load pays nothing. A transaction that read more than 200,000 keys turns the
comparison round: it fetches the hashes of what others write, and compares on its own disk. Each round of that leaves a shorter stretch
unchecked, but never none, so for the last the coordinator pauses the writers. The pause is only in its memory. Safety rests on
the ledger, which refuses the commit if anything within the bounds came after the stretch that was checked.

**Real conflicts.** All that was not enough for the case that it was built for. Our own workloads update old rows too, and in the ten
seconds that a purge reads, one of its rows is certain to be written. It would fail eight times and give up, where PostgreSQL would succeed.
- *Work the changed rows out again,* as PostgreSQL does. That needs their new values, which are in no snapshot for the last moments and in
  the ledger only until a checkpoint. It works only for a statement that looks at one row at a time.
- *Take the place in the log first, and read afterwards.* Chosen, for the second try of a statement that is its own transaction. Later changes
  of its keys then [wait behind it](writes-beside-a-large-load.md), as they would behind a load that is committed, and their writers do not.
  It suits any statement, and the count is exact. The price is that its tables are stale while it reads, which is why the first try is
  optimistic, and why a transaction that waits for a client may not do it. If its node dies, the place is given up after 3 s.

**What is left.** Two transactions of over 400,000 rows each conflict if their bounds overlap.
