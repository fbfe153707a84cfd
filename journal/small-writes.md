# Small writes, and the way in

All runs had three nodes **and their client on three cores** of a machine with a load of 50 to 150. Each figure is one run, and the load differed
between runs. Trust no difference under a fifth. Times are core-microseconds for a change, in all nodes, without the JIT compiler.

## The way in
**Problem.** With the tables of `parcels` and one view, `shunt bench` could not hold 60,000 changes a second on those cores. We expected rows to be
the cost, and column batches from the parser on to be the cure. The profile was flat, and the work on rows was about a sixth of it. Most went
to messages: by the code, a transaction of 375 changes with 3.4 `DELETE`s made about 24 calls.

| While the writers were behind | Changes a second | µs |
|---|--:|--:|
| Before | 50,000 | 46.4 |
| `DELETE`s counted together, from an index of the backlog: 9 calls | 80,000 | 27.3 |
| And the small cuts below | 89,000 | 24.3 |

- **Counts are left until somebody needs them.** The reply keeps a gap for each (`Backend.later`), until anything but a blind write comes, or the client
  waits. Then one request locks and finds all keys. If that fails, the replies after the first gap are dropped, so the client sees that `DELETE` fail.
  Looking ahead in the text would have been shorter, but would not serve a driver's batches. It was not built.
- **`BacklogIndex`** hashes each pending change once. With 200 deletions a second beside 0, 25,000 and 100,000 rows, the coordinator's loop takes
  0.16, 0.14 and 0.13 cores, and its background threads 0.02 at most. Those alone took 0.04, 0.08 and 0.29 in the last release.
- **Small cuts,** each as its share of the profile's samples. A write or read no longer wakes all the coordinator's parts (4.4% to 1%). A text's writes are bound once and not
  twice (6% to 4%). Too small to tell apart: keys are read where they lie in a block, a small transaction's own rows get no index, and a node does not encode its busiest calls to itself.

**What is left.** At a held 60,000 a second the log's entries are smaller, and a change takes 33 µs after 45 s and 28 after 150 s, which includes 130 reads a second.
Of the 28, connections take 7, the log 7.5, the transport 6, the coordinator 2 and the shards 1. The work on rows, about 5 µs, is the floor of this design.
The nodes switch threads 17,000 times a second. The median acknowledgement was 16 to 21 ms, against an aim of 8; the cores were nearly full.

**Tried and not kept.**
- Platform threads for connections, with one network thread: 17% fewer switches, 31.4 µs against 33.3, and a median of 14.3 ms against 15.6. That is within the noise.
- Flushing into a preallocated file, timed outside Shunt: 0.40 ms against 0.53-0.65. It would send the log's bytes to disk twice.

## Updates by key
**Problem.** Each forced an epoch, and those of one row failed each other.

| pgbench, a second | Before | After |
|---|--:|--:|
| One client, random keys | 83 | 168 |
| 96 clients, random keys | 1,269 | 1,828 |
| 3 clients, one row | 76, with 12 failures | 258, none |
| 48 clients, one row, the first 12 s | 27, with 501 failures | 1,753, none |
| The next 8 s | 42, with 366 failures | 2,556, none |

An earlier run, before the small cuts and with the compiler's usual inlining, gave 670 and 1,124 for the last two rows.

The index gives the row's pending version, and the published epoch any other, so no epoch is needed. The ledger still checks each read at the commit, and is unchanged.

A lock alone allows one update for each flush of the log, which the row with 3 clients shows. Handing the lock on before the flush would need commits that depend
on undecided ones. Computing updates on the coordinator would run users' expressions on its loop. Neither was built. Instead each node's statements edit the row one after another and share
one commit (`RowQueues`), while the nodes take turns (`RowTurns`). So the rate grows with the clients on each node, and not with the nodes.

**A wrong guess.** We took an upsert to read only the keys that it proposes. `DO UPDATE SET id = 2` reads another; the comparison with PostgreSQL caught that.
