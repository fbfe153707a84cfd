# A heap that does not grow with the data, and files that are not in memory

## The problem
A run's whole index stayed on the heap once it had been read: about 45 bytes a block. With 40M rows of `parcels` on a node of 768 MB, whose heap is 320, the collector had once taken four fifths of the time.

## Options
| Option | Verdict |
|---|---|
| Search the index in the mapped file | No heap at all, but no checksum either: a page that comes back damaged would hide a key. Checking a piece for each key doubles a probe |
| Hold whole indexes softly | A miss reads megabytes, and the collector lets go only once it has long been struggling. Filters were held so |
| An LRU cache of pages | Epochs sweep the whole key space, so every page would be promoted, evicted, and die in the old generation |
| **Pages of 512 blocks, and a CLOCK cache that is slow to admit** | Chosen. Only it was built |

Each page follows its blocks and their filter, and has its own checksum. What stays on the heap is a few hundred bytes for each page. Pages get a 16th of the heap, and filters a 12th.
A page that the cache declines is held weakly, so the young generation is a second cache that costs the collector nothing. Keys now meet a segment's filter before its fences, so a run that lacks them needs no page.

A filter used to end only at a fence that was not cut short, so a run of long keys had a single one. Now a segment's filter also holds the next segment's first key, and can end anywhere.

## What it gained
One node of 768 MB each, side by side on five cores of a busy machine: the load, the first build and a minute of 6,000 changes a second. One run.

| 40M rows | Before | After |
|---|--:|--:|
| Live heap at the end, MB | 151 | 121 |
| After full collections under traffic, sampled, MB | 205-212 | 122-151 |
| Full collections | 40 | 28 |
| The collector's pauses, of all processor time, s | 101 of 718 | 93 of 705 |
| Lag p99, ms | 1,894 | 2,474 |

**The four fifths did not come back** at that size. With **100M rows,** or 4.2 GB of files, the new node ended with 124 MB live, held its rate, and gave no wrong answer.
The collector had 19% of its time, with 277 full collections of about 0.1 s. The old code was not run at that size.

## Cold files
The greater cost was elsewhere. A fault on a mapped file reads the disk's whole read-ahead around it, which was 8 MB on our machines. Only probes of several blocks avoided that, and only once they had been slow.
Files are now mapped with `MADV_RANDOM`. A scan times one touch every 64 KB, and asks for the next 256 KB if that was slow.

| The same nodes, restarted with their files dropped from the page cache; 1.7 GB each | Before | After |
|---|--:|--:|
| 300 reads by key: MB from the disk; s | 1,102; 4.5 | 50; 4.5 |
| A sum over 20M rows | 1,143; 6.9 | 275; 6.7 |

The times are those of a cold JVM on busy cores. With little memory, each of those megabytes would have pushed another out.

**Speed with state ten times the memory, page cache included, is not measured.** We had no way to limit the page cache.
