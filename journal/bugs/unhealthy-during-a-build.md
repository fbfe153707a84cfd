# A cluster was not `healthy` for as long as a backfill computed

**Found by** the promise check.

**How it showed.** The promise check (P50) restarted a follower during a slow backfill. Two minutes later the node was up, voted and had no
replica behind, but it led no shard and `healthy` was false. Without a migration that takes 5 s. A rolling upgrade waits for it. `40f579d` does the same.

**Cause.** `StatusReporter` required that leaders be the best placed. `Generations` moves them only while no backfill computes, as a new
generation would lose its unsaved work.

**Fix.** Leaders that are not the best placed no longer count against `healthy` while a backfill computes, if every replica is ready to lead and no
disk is avoided. The next node may then be restarted, as that needs current replicas and voters, and not leaders. When leaders move is unchanged.
Moving them during a backfill was considered and not tried: it would throw away unsaved work, such as a sort, that no fault had cost.

**Test.** `HealthDuringABuildTest`, which also kills the next node as soon as the cluster is healthy. In the first case, with real nodes, it is now healthy 8 s after the restart.

**Cost.** No format changes. The node still leads nothing while backfills compute. When none does, `healthy` is false again until the leaders
have moved, at a checkpoint. A rolling restart no longer waits for a backfill, so each restart can cost that its unsaved work, which at feature level 1 is its whole scan.
