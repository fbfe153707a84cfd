# Shard replicas have no Raft groups of their own

**Problem.** Each shard needs three copies of its checkpoints. The starting design sent them through about one Ratis
group a node.

**How we knew to look again.** The [replication spike](spikes/replication/RESULTS.md) measured 40 such groups in 40 JVMs:
3.0 cores when idle and 10 cores at 20 MB/s (0.8 and 3.6 with only the quick compiler), and 8 MiB and 5 threads for each
replica. Every byte is also written twice, to Raft's log and to RocksDB, in entries of at most a few MB. The design
already needed the main log to say which checkpoint counts, so the groups' own agreement would have decided nothing.

| Option | For | Against |
|---|---|---|
| A Ratis group a node | Catch-up comes with the library | The costs above; snapshot install and the old-disk trap, once for every group; a second election on each failure |
| Followers recompute from the log | Nothing to ship | Three times the CPU, which is the scarce thing |
| Immutable files, and the one log records which count | One write; followers only ingest a file | We ship and repair files ourselves |

Only the third was built, so this compares the spike's numbers with reasoning, not two implementations.

**Choice.** The third. A checkpoint is named by generation and number, is flushed on at least two nodes (and two hosts),
and only then is recorded. A replica never undoes anything, because it ingests a file only after that record. An old or
empty disk needs no detection: it does not hold the recorded checkpoint, so it is not chosen, and is copied anew.

**Price.** A replica that missed one checkpoint was copied whole, even after a short restart. It is now [sent only what it lacks](../docs/slow-nodes.md).
