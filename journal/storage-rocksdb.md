# RocksDB as a store that only ingests

**Problem.** A replica must be exactly at a recorded checkpoint after any crash, and takes a file every second or two
that overlaps all the others. The checkpoint's id and its table of spaces are a key in that file, so one ingestion (3 ms)
installs everything. Figures are single runs of `StorageBenchmark` on a loaded machine; bytes repeat well, times do not.

## Compaction
200 checkpoints, 533 MiB in all:

| | Written | On disk at the end | Get of an absent key |
|---|--:|--:|--:|
| Universal, up to 8 runs (chosen) | 1,835 MiB | 318 MiB | 3.2 µs |
| Universal, up to 4 runs | 2,899 MiB | 605 MiB | 3.1 µs |
| Levelled, 32 MiB base | 2,428 MiB | 340 MiB | 2.8 µs |

It has [since been allowed 14](background-work.md). We expected fewer runs to make reads clearly faster, and they did not. The price of universal is disk: a shard can take
twice its size, and more during a full compaction. The 605 MiB was probably caught in one.

## Reads

| Tried | Result |
|---|---|
| Whole filters and indexes instead of partitioned ones | Gets took 290-680 µs, not 3-15. Presumably a filter did not stay in its shard of the cache. |
| `HyperClockCache` | No difference with one reader. |
| Blocks of 4, 8, 16 KiB | Scans 432, 405, 394 ns an entry; 253, 245, 238 MiB; gets no worse. Took 16. |
| Long scans that do not fill the cache | 322 against 394 ns an entry. Taken. |
| Reusing iterators | 9.9 against 16.4 µs a probe, alternated in one process. Taken. |
| `multiGetAsList` | Up to 30% faster, in a run where reads that did not use it were too. **Wrong**: see below. |

## What RocksJava 11.8.1 does not tell you
- **`multiGetAsList` returns null for a key in a damaged block**, exactly as for an absent one. A group would have
  restarted from zero. `DamageTest` found it on its first run, and batches now use single gets.
- `SstFileWriter` cannot write range deletions. Each replica deletes the layers that its manifest no longer names, and
  compacts once no snapshot needs them, if they are over a third of it ([at first 15%](spooled-fills.md)). Less waits for ordinary compaction.

## A full disk
Tried by hand on a 120 MiB tmpfs that was filled 120 times, just before an install. Saves failed or left the follower
out. Four ingestions failed on RocksDB's own manifest. Nothing was lost, and work resumed within 2.5 s of room
returning. So only corruption, missing files and I/O errors cost a replica. A node does not start on a disk too full for
RocksDB to open.
