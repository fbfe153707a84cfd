# What a shard's leader keeps in memory

**Problem.** RocksDB did 50,000 to 100,000 read-modify-writes a second a core in an early trial, and the target needs
millions a node. So hot state has to live on the heap, without drowning the collector.

All figures are from `StorageBenchmark` (one shard, 1,000 spaces, 20M writes: 70% to 1.4M skewed groups, 20% appends,
10% to indexes). They are single runs on a machine that others were loading; identical runs differed by up to a half.

## Entries are packed into pages
A map of `byte[]` would be three objects an entry. We pack entries into 256 KiB pages behind a `long[]` of slots, and
hand out copies. This was reasoned, not compared. A put takes 70-100 ns. A batched get takes about 200 ns with 8M writes
behind it (155 with huge pages) and 200-500 ns with 20M, so the 100 ns that we aimed for is missed. Overlapping the
misses of a batch (`findAll`) gave 451 to 390 ns, which is within the noise.

A seal costs 250-380 ns for each changed entry, merges included, and 5-11 µs if nothing changed. It does copy one map of
the layers, so it is not strictly proportional to the changes.

## Eviction took three tries

| | Longest seal, 1 GiB budget | Group get, 256 MiB budget |
|---|--:|--:|
| Rebuild a whole table without its cold entries | 615 ms | not run |
| Clock over pages, oldest first across all tables | 106 ms | 2,620 ns |
| The same, with rarely reused tables on probation | not run | 516 ns |

We had guessed 120 ms for the rebuild of the largest table. We had also expected the clock's second chance to protect the
groups, but appends, which are never read again, drove the clock round faster than a lukewarm group came back.
`ShardCacheTest` then showed that probation must count the bytes of the very pages that it frees, as pages differ in size.
With that, and the 256 MiB budget, a group get took 201 ns and the longest seal 22 ms.

## Small layers are mirrored
A prefix scan of a few rows cost 15-20 µs, because it seeks in every sorted run of RocksDB, and a hash table cannot help.

- *Cache each prefix's rows.* Every write would have to find and patch its prefix, and a top-N scan never sees the end of
  its prefix. Not built.
- *Keep saved runs for longer.* It does nothing after a failover, and long snapshots would pin every copy. Not built.
- *Mirror the whole layer as one run*, and merge each checkpoint into it. Chosen: a probe takes 2.0 µs. The install
  grew from 3 to 77 ms with about 4M entries to mirror, off the shard's thread.

A layer pays for its mirror out of the time that its reads save (`MirrorKeeper`), at 10 µs a seek, 3 µs a get, 400 ns an
entry loaded, which were measured, and 40 ns an entry merged, which is an estimate. A layer over 16 MiB, or beyond the
mirrors' 6% of the budget, still costs 10-18 µs a probe. That is the next thing to fix if large join indexes matter.

## Folding a fork needs no cursor on disk
While an overlay is copied down, writes go to the base, and to the overlay only if it has the key. So the overlay is
always right and never grows, reads are the same before and during the fold, and after a failover it starts over. A saved
cursor would spare that repeat, but every reader and snapshot would have to know it. Reasoned, not measured.
