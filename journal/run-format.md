# How a run is stored, searched and read

## The problem
Every operator reads traces, so their speed is the engine's. The first version searched each run one key at a time, and opened the file
to read a block of 24 KB for each. One format has to serve a probe for one row, and a scan of a few columns.

**All figures are from a busy machine:** 4 of 32 cores, at a load of 30 to 90. Repeats differed by up to half, so trust only
large differences and runs made side by side. `TraceBenchmark` has 12M rows of 12 columns, two of them text, which pack to 36 bytes a row.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| A block | By column, about 3 KB and at most 128 rows, copied and checked at every read | 1,024 rows read in place and checked once: a page that is evicted and comes back damaged would give wrong rows. Blocks of 1.5 KB: a probe took 1.5-1.8 µs against 1.6-2.1, for 5% more disk and slower scans |
| Text that repeats | One dictionary for the run, of up to 512 short values | Only one in each block, which would be decoded again every 80 rows |
| Filters | 13 bits a key, one for 512 blocks, read only once misses have cost as much, and softly held | One for the run: its writer would hold every hash, and a run in which all keys are found would keep it for nothing |
| Fences | The shortest separator, cut off at 96 bytes. With the rest of the index, about 40 bytes a block | Whole positions, which may be megabytes long |
| Adding runs up | Find rows first, rank them by key, and decode the order's other columns only for keys that several runs have | Adding up just the wanted columns. A patch's negative row would then cancel a different positive one |
| A cursor's state | A position or a key's index. Blocks lie in the thread's buffer for one step | A batch of each run, which a cursor that is abandoned would keep reserved |
| Dead rows before a MIN | Readers count them against their run, which is merged once they have cost as much, as in LevelDB | The share of retractions alone, which a queue's hot key never reaches |

No library was measured. Parquet and Arrow were ruled out in [engine-interfaces.md](engine-interfaces.md). JavaFastPFOR packs whole groups of integers, where a
probe wants one, and Guava's Bloom filter touches several cache lines a key; both are from memory. We use the JDK's CRC32C and fastutil's merge sort.

Filters and fences have since been [paged through a bounded cache](state-beyond-the-heap.md).

## Mapping against `pread`
Commit `750dad02` has `pread`, with a cache of blocks.

| | Mapped | `pread` | With a cache of half the blocks |
|---|--:|--:|--:|
| A probe, in the page cache | 1.3-2.4 µs | 2.9-3.1 | 3.1-3.4 |
| A scan of 3 columns, a row | 13-18 ns | 29 | 34 |
| A block that is not in memory | 38-70 µs with `MADV_WILLNEED` for 32; 830-990 without | 100-180 | |
| The file shrinks | Damage, on the reading thread | Not run; a short read is damage | |
| A read that never returns | **The whole JVM stops at its next collection** | One thread stops | |

Mapping stays. The cluster treats a node whose JVM has stopped as frozen, and moves its shards. But such a node cannot say why, and its clients must go
elsewhere. The hung disk was a mock: a page under `userfaultfd`, and an empty pipe. A real I/O error was not injected. It raises the same SIGBUS as a file that has shrunk.

Two surprises, both now in `DiskFolderTest`:
- In code from C2, the `InternalError` of a SIGBUS arrived outside the `try` in 1,000 of 1,000 cases. After a call of any native method it arrived inside in all.
- Closing a shared arena under a reader also sets that thread's interrupt flag. So closing waits for readers.

## What each later change gained
| Change | Before | After |
|---|--:|--:|
| Compare text keys in place: a key of three parts in `parcels` | 2.3 µs | 1.2 |
| Decode block by block, and only once: a lookup of 27 columns | 4.0 µs | 2.5 |
| Lookups that neither touched, in the same two runs | 1.16 µs | 1.07 |
| Partition by column, and hash and prefetch text better, together: 12 changes at 3M rows, side by side | 17.0 s | 15.6 |
| A hash table for text keys of runs on the heap: a write of `nexmark`, side by side | 27.5-28.7 µs | 25.8-26.1 |

## Wrong guesses, and what is left
- **The aim of 0.6 µs a probe was missed.** The prototype reached it with blocks of 16 narrow rows. Copying 3 KB takes 0.16 µs at the machine's best, and a probe took 1.3-2.5 with up to seven runs.
  In `parcels`, narrow traces take 0.4-1.1 µs a key and wide ones 1.2-2.5. The profile is flat: copying 11%, filters 5%, and nothing else over 5%.
- Touching every cache line ahead was no faster than touching one a kilobyte.
- **Small runs over a large one double a scan:** 15-18 ns a row alone, and 39-42 under six others, or 62 for a multiset. Every row is ranked and gathered. Splicing the few in would avoid that.
- **Neighbouring keys cost 110 ns each,** and 230-290 over seven runs, which is far from a scan. The filters are the largest part.
- Text was about a fifth of a backfill: strings were decoded, and missed the cache when they were encoded again. See [cost-of-a-row.md](cost-of-a-row.md).
- A run knows its rows, bytes, retractions and range, but not its heaviest keys. Nothing asked for them.
