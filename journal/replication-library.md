# Which library replicates the log

**Problem.** Acknowledged writes and the migration journal must outlive any one machine, and failover must fit well
inside 10 s. We did not want to write consensus.

**Options**, one group of three with fsync on ([source and raw output](spikes/replication/RESULTS.md)):

| | Ratis 3.3.0 | Kafka 4.4.0 | SOFAJRaft 1.4.1 |
|---|---|---|---|
| Most MB/s, 1 MB entries, two passes | 124, 174 | 43, 66 | not run alone |
| Commit p50 / p99 at 60 MB/s | 9 / 24 ms | 55 / 504 ms | |
| Stall after `kill -9` of the leader | 1.8-2.5 s | 3.0-3.7 s | 2.0-2.6 s (many groups) |
| An emptied and a stale member are up | elects nobody | not run | **lost 60 acknowledged entries** |

**What failed.** Turning off Ratis's log metadata saved CPU and lost 60 acknowledged entries, twice. A
[probe](spikes/ratis-probe/results.txt) found that a woken leader serves stale "linearizable" reads, that a member back
with an old disk silently loses a write, that an entry over the size limit deposes the leader, and that a pause of 60 s
closes the server while its process lives on.

**Choice.** Ratis: the fastest, embedded, and safe with an emptied member. Because of the probe, nothing in Shunt acts
on `isLeader()` or uses Ratis's reads, and every start is treated as suspect.
