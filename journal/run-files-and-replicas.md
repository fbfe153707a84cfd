# Run files in place of RocksDB: checkpoints, merges and repair

## The problem
A shard had three stacked schemes of "a base and its changes": a heap layer, overlays for forks, and RocksDB, which each replica compacted
by itself. A write cost 4.6 KB of disk writes, and a probe 13-16 µs. Traces replace all three, so something had to take over what RocksDB did
for durability, without losing a guarantee.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a checkpoint? | A manifest that lists all the shard's files. It needs no parent | A chain of changes, as before. A replica that had missed one needed that very file, so the others kept old ones for it |
| Where are the traces described? | In sections at the ends of run files. A checkpoint writes one for the spaces that changed | In the manifest. Each checkpoint would then write and send every idle store's description |
| Who merges? | The leader, which sends the result | Each replica; see below |
| When does a large file travel? | As soon as it is written. A merge takes effect only once the followers have it | With its checkpoint, which would then wait for a gigabyte |
| What if all copies are damaged? | Each file ends in a CRC of each 4 KiB, and each page is taken from any copy in which it fits | A vote among the copies. It fails with two replicas, and when two have lost the same sector |
| What do forks share? | No merge crosses a place where the number of a trace's holders changes | Merging each trace by itself, which soon gives a fork its own copy |
| A transaction's large maps | Write-once B-trees in tiers, under one Bloom filter, in 10 MiB | Traces, which are made for batches of SQL values, and not for one lookup of bytes between any two writes. H2's MVStore and MapDB update a B-tree by whole pages, so random keys would cost a page each; that is by reasoning, and neither they nor ours were timed |

## Only the leader merges
`parcels`, 2M rows, three nodes and shards on four busy cores, 9,000 changes a second, profiled for 40 s. The cores were saturated, so a checkpoint came every 1.8 s.

| For each change, on all nodes | Only the leader | Each replica |
|---|---|---|
| Merging | 20 µs | 60 µs |
| Receiving and flushing files, without the transport's threads | 4 µs | 1 µs |
| Sent to each follower | 1.3 KB | 0.3 KB |

**The second column is worked out from the first, and was not built.** It would spend about 37 µs to save 2 KB of network, and all the shards' threads took 55 µs.
It would also end what repair and salvage rest on, which is that all replicas have the same bytes. It could pay on links below about 1 Gbit/s a node, or where traffic between zones is dear.

## Which runs to merge
`SteadyBenchmark`, changed to 3 shards: `parcels`, 2M rows, 500 writes a shard and epoch, a checkpoint every 12 epochs, the last 60 of 80 checkpoints, one replica.
Each line is **one run on a shared machine**, so differences of 5 µs in the shards' time mean nothing. Figures are for one write.

| Runs, and the largest one's greatest share | Dead bytes allowed; small files | Shards, µs | Merges, µs | Bytes written | Of those, only moved | Disk, MB |
|---|---|---|---|---|---|---|
| 4, a half | 1/8 of the live ones; 32 | 63 | 10.9 | 1,253 | 387 | 290 |
| **4, a half** | **1/4; 64** | 60 | 10.1 | 1,026 | 173 | 301 |
| 3, a half (on the heap too) | 1/4; 64 | 65 | 11.1 | 1,047 | 146 | 301 |
| 4, a third | 1/2; 64 | 66 | 9.5 | 832 | 38 | 352 |
| 6, a quarter (and more retractions allowed) | 1/2; 64 | 78 | 8.4 | 681 | 34 | 362 |

Lazier merging saves 2 µs of merges and costs the lookups 15. Checkpoints took 5-6 µs in all five. The floor for the bytes is the checkpoints alone, about 0.3 KB.

## Wrong guesses
- **That moving the last live runs out of a file would be rare.** It was 31% of all bytes. The runs of one merge job share a file, and die at very different times.
- **That merging by size would free deleted rows.** 49,990 tombstones over 50,000 rows are the smaller run, and were never merged. Retractions now count by themselves.
- **That a backfill's snapshot is safe if no merge of its runs is begun.** One that had begun earlier was still put into it, and the scans lost their files.
- **That seals always come.** An idle cluster runs no epoch, so a dropped store's file would have stayed. A node now asks for an empty epoch when a merge has ended.

## Left open
- An idle shard still writes and flushes a manifest at each checkpoint, on each replica.
- A merge needs room for its whole result. Without it the shard goes on with smaller merges, and the largest runs keep their dead rows. Cutting large runs by key range would bound both that and a merge's time.
- A file over 16 MiB is checked as it arrives, but is not read again before the files that it replaces are deleted.
- Grouping a job's results into files by their size should save most of the remaining moves.
