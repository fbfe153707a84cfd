# Expiry is a writer, and the ledger holds its frontier

**Problem.** At 60,000 rows a second, 3 billion rows double in 14 hours, and nothing could be trimmed. A new user's trial (model-run) gave that as the first reason not to adopt Shunt:
a source's table refuses `DELETE`, and a purge of one's own table took the totals with it.

## Who deletes
These were reasoned, and only the last was built.
- *Merges drop old rows,* as RocksDB's and ClickHouse's do. Views would never be told.
- *Each shard deletes its own rows in an epoch.* No key would pass through the log, but totals are a base table, and would then be computed: a replay, a twin, a backup's
  cut and every conflict check would have to know of writes that the log does not have.
- *An ordinary transaction from the coordinator's node.* It deletes rows, writes their totals, names all those keys as read, and moves a source offset. So it is
  exactly once for the reasons that an `UPDATE` and a source are, and the write window prices it as any write.

## Finding the rows
- *A scan, which skips blocks by their least and greatest time.* It is free where keys rise with the time, and reads the whole table each second where they are random.
- *An index by the time,* made with the retention, and spread over all shards. Chosen. It costs a second copy of the key and the time. A key that begins with the time needs none.

`ORDER BY at LIMIT n` asks each shard for all n once that is over 10,000, which is 160 times too many on forty machines. But expiry needs no exact order. Each shard gives its first n / shards,
and all are deleted. The least of them is where the next read starts, so that a read passes over one batch of tombstones, and not over all that no merge has dropped yet.
That start has the key too, or a `DATE`, whose rows all come due at midnight, would be read from its first row again and again.

## Late rows
A row that is written again after it was counted would be counted twice. A check in the session is a race, since the frontier may move before the commit.
A read of the frontier as a key would conflict each second. So the gateway notes the oldest time in each write or load, and the ledger compares that one number with the frontier.
Expiry reads only from a snapshot that follows the frontier's commit.

That alone would stop a topic from being read again: it is one commit, and always has rows just ahead of the frontier. So a source holds the frontier at its oldest uncommitted row.
The hold is in memory and only spares it the refusal. The ledger is still the fence.

## The time
The logged time is the lesser of the cluster's clock and of the last logged time plus what a monotonic clock has measured since.
- *Only the coordinator measures.* Each failover would lose seconds for good, and an operator would have to confirm them.
- *Catching up by a small share, or trusting gaps under a minute.* Either deletes early after a jump, however slightly.
- *Every node watches the log, and measures from when it saw a time.* Chosen. Only an outage of all nodes is lost.

A restore pauses expiry altogether. It could have gone on from the backup's time, but whoever restores an old backup most likely wants its oldest rows.

## The limit, and what was measured
A row that expires must be read once, and costs what its deletion by a client would. In a backlog of 5.4M rows on one busy node, the shards took 8.7 processor seconds, their scans and other background work 4.6,
the expirer's thread 5.7 and the coordinator's loop 3.3. So that thread would fill a core at about 950,000 rows a second. [The benchmarks](../docs/benchmarks.md#retention) have the rates.

What binds first is one transaction for each wait for an epoch: 65,536 rows four times a second gave 198,000 to 260,000 a second. We first made that the most. But where epochs take a second or more,
as on forty machines, it would allow under 60,000. So a batch grows to three times that if rows come due so fast. That was reasoned, and not measured there.

3M rows with a `DATE`, on 160 shards, went at the same 260,000 a second, so neither ties nor many shards make it read more.

**What stands in the way.** Each changed row of totals is a request to its shard. With a row of totals for each row that expires, the expirer and the scans took 36 processor seconds for 0.9M rows, which left 30,000 rows a second.
`Snapshot` has no read of many keys.

## Checks
The hour in the benchmarks ran on the first build. The same script ran for 38 minutes at `8f258216`, which has [horizons](horizons.md) and the new format of runs: 72 changes, and right totals at all 228 checks.

`ExpirySimulationTest` has three nodes take turns, with lost commits and answers, deposed coordinators that go on, jumps of the clocks, and writers between a read and its commit.
`promises/run ./shunt expiry` does the same to real processes, whose clocks it moves with libfaketime. It held with seeds 1 to 3.

The simulation passed 400 seeds. Most seeds fail if a transaction names no keys as read, if the monotonic clock is ignored, or if the frontier alone decides what is deleted.

An independent test (model-run) used the manual on real nodes, with kills, views that were behind and changes of the key. Totals were exact in 1,700 reads beside 3.3M rows.
Under a `row_number()` over one partition of 700,000 rows, expiry lagged by 10 to 19 s at 25,000 rows a second, as each batch renumbers them all.
