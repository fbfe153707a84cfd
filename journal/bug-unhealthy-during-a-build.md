# A cluster was not `healthy` for as long as a backfill computed

**How it showed.** The promise check (P50) restarted a follower during a slow backfill. Two minutes later the node was up, voted and had no
replica behind, but it led no shard and `healthy` was false. Without a migration that takes 5 s. A rolling upgrade waits for it. `40f579d` does the same.

**Cause.** `StatusReporter` requires that leaders are the best placed. `Generations` moves them only while no backfill computes, as a new
generation would lose its unsaved work.

**Test.** `HealthDuringABuildTest`, which is expected to fail.
