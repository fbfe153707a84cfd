# Segments are column blocks in the shard's ordinary state

**Problem.** A [backfill](bulk-backfills.md) must put millions of rows where a live join can find one by key, a fork can share
them, and a replica gets them. As entries of RocksDB, parcels' rows took 3.0 GB on the fullest node at 20M rows.

**Chosen.** A segment is a sorted run of immutable, bit-packed column blocks, with one entry for each block and one for their index.
Checkpoints, replicas, repairs and forks then needed no change. A probe reads one row of a cached block in place. Live writes go to
an overlay of ordinary entries: an index's overlay holds counts to add, so a write never looks into the segment, and a group is
copied out when it is first written. New accumulators are one more segment beside the keys that stay.

The fullest node now has 1,016-1,037 MB after that build (six runs), base tables and log included.

## Options that were only reasoned
- *Row entries, written straight into sorted files.* No new layout to read, but no smaller, and the next backfill scans rows again.
- *Files of our own, mapped into memory.* They would be written once and never compacted. But they need their own replication,
  repair, checksums and cleaning, each with its faults. This is the one to try next: compaction is a fifth of [a node's time](a-busy-node.md).
- *A log-structured merge of segments, with no overlay.* Each probe would search every level.
- *Folding the overlay back into segments.* We drafted it and dropped it, at an estimated quarter more processor time for each write.
  So **a store that is much written slowly becomes rows again**, until a migration builds it anew.

## What a live write costs
`BackfillBenchmark`, parcels at 2M rows on three shards, on a busy machine, single runs:

| | Processor time a write |
|---|--:|
| At first, when a retraction looked up its row in the segment (13%), and RocksDB was asked for absent keys (36%) | 640 µs |
| Without that lookup, and with [shared joins](sharing-joins.md) | about 220 µs |

Most probes ask the overlay for a key that was never written. Once the cache had evicted anything, each of those went to RocksDB. A Bloom
filter of the evicted keys took those reads from 11% of the samples to 2.7%. What is left is flat: about 30 rows change for each write.
