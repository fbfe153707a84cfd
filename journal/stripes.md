# Stripes of columns, and skipping by least and greatest values

## The problem
A block held all columns of about 80 rows. To sum one number, a cold backfill read 385 MB where the numbers take 14. A filter on the time read all days.

## The layouts
One format expresses them all: a segment's columns are divided into *stripes*, each block is cut into a part for each, and 1 MiB of blocks is written stripe by stripe.
`TraceBenchmark` measured them side by side, on one core each of a machine with a load of 40 to 50. **Trust the bytes; times varied by a third.**

| 27 columns, one of them 120 bytes of text: 203 bytes a row | Whole blocks | Four stripes | A stripe for each column |
|---|--:|--:|--:|
| Cold scan of 3 numbers: bytes a row; ns | 203; 473 | 57; 131 | 12; 140 |
| Cold lookups of all columns, 1,000 at once: kB a key; µs | 7; 33 | 18; 75 | 64; 234 |
| Cold merge, ns a row | 1,941 | 1,088 | 1,494 |
| Warm scan of 3 numbers | 51 | 30 | 48 |
| Warm scan of all columns | 167 | 215 | 245 |
| Warm lookup of 3 numbers; of all columns, µs | 2.0; 2.4 | 2.5; 2.7 | 2.1; 7.1 |
| Warm merge | 360 | 558 | 633 |

The first column is the old code, so the cold scans and merges of the others also have the new read-ahead.

**A stripe for each column loses.** It makes a cold update nine times dearer, and a warm one three times. Even four stripes cost a cold update 2.5 times the bytes.
So stripes are few: columns of like size stay together up to 64 bytes a row, and a column is set apart if it outweighs all lighter ones. Rows of narrow numbers keep whole blocks, as do runs under 256 kB.
The table was taken with 32 bytes a row in place of 64. The price is that a scan of one narrow column still reads its narrow neighbours.

| As it is now | Before | After |
|---|--:|--:|
| A node of 1 GB and 1.5M rows of 270 bytes, cold: a backfill that sums one number, MB from the disk | 386 | 20 |
| A read by key, kB; an update, kB | 42; 16 | 19; 7 |
| `TraceBenchmark`, 12 columns with 200 bytes of text, cold: a scan of 3 numbers, bytes a row | 246 | 39 |
| Lookups of all columns, 1,000 at once, kB a key | 7.9 | **11.6** |

**Speed with state six times the memory is not measured,** as the page cache could not be limited.

## Skipping
Skipping a block in one run is wrong: its row may hide an older one that passes the filter. So `Skipper` finds the next position at which *any* run has a row within the bounds, and the cursor reads all runs from there.
The ranges have two levels: a segment's on the heap, and those of each batch of rows in the file. In the first block that they allow, the values themselves decide, or a small run of scattered updates would allow everything.
That also works on old files and on the heap. Tries that gain nothing back off to one in 16 steps.
A count of 109 rows among 800,000, on two nodes with their files cached, took 11-17 ms, against 41-55 with `amount + 0` in the filter.

## Reading ahead
- A scan of a cold file asks for its own stripes, up to 512 blocks ahead. It used to ask for the next 256 kB of the file, after a fault.
- A lookup asks for the blocks of up to 1,024 keys in all cold runs at once. It used to take 32 blocks of one run at a time. On a disk that others shared, a key took 46-96 µs against 56-77, so **no gain was shown.**
- **Wrong guess:** that `madvise` on cached pages is free, so that scans could always ask. It took 4% of a warm scan.
- A file counted as cold whenever a read was slow, which it also is on a busy core. Now the thread must have read from the disk too, as `getrusage` tells.
