# What a change writes, and what the log waits for

## The problem
Five nodes on one machine held 60,000 changes a second of `nexmark` at 2M rows, but fell to 2,513 in their worst ten seconds at 5M. Log appends took up to 2.6 s.

## Who writes the bytes
A throwaway trace counted every file of one node, over 30 s of steady traffic at 2M rows. The log's figures come from the sizes of its files.

| Bytes for each change | One copy | Copies | On five nodes |
|---|--:|--:|--:|
| Log entries | 195 | 5 | 975 |
| Snapshots of the log, which hold the rows since the last checkpoint | 60 | 5 | 300 |
| Checkpoints | 310 | 3 | 930 |
| Merges | 660 | 3 | 1,980 |

That is 250 MB/s. The wide texts are not to blame in runs, where a block stores their common prefix once. The ranking behind q09 has a quarter of the runs' bytes, as it keeps an auction's
columns with each of its bids.

**The roofline** is the state itself, three times, and a packed row in each log: about 1.1 kB, or 67 MB/s. The disk takes 1 GB/s in bursts, but at times only 350 MB/s.
A change writes 700 to 1,000 MB/s for some seconds. Every stall that we saw was in such a burst.

## What the log waits for
Outside Shunt, 60 threads wrote files and flushed them every 2 MB, while another appended 20 kB and flushed. Two seconds each, on a busy machine.

| Flushes let in at once | 60 | 20 | 10 | 4 | 2 |
|---|--:|--:|--:|--:|--:|
| The small flush, median / worst, ms | 80 / 176 | 23 / 81 | 10 / 29 | 4 / 14 | 3 / 7 |
| MB/s | 1,041 | 1,448 | 1,430 | 1,139 | 1,206 |

So [flushing in steps](writers-first.md) does little while many files do it together. Deleting the 60 files at once held the small flush for 310 to 480 ms, on ext4 with `discard`.

## Decisions
- **`DiskQueue` lets 4 MB of flushes and one large deletion through at a time.** The log passes it, and so does anything under 64 KB.
- **Entries and snapshots are compressed with LZ4,** in plain Java. It shrinks `nexmark`'s log 4.2 times at 550 MB/s, and that of `parcels` 1.7 times at 280. `zstd -1` gave 6.1 on the first, but would make every node unpack a native library before it can vote.
  A snapshot is still due by the entries' plain size, so a restart replays no more than before.
- **While the log's flushes take over 15 ms, merges pause,** each for at most 8 s, and the queue lets half as much through. Only a flush of several entries counts, since only then are writers queueing.

## What they gained
`nexmark`, 5M rows, five nodes on a quiet machine of 32 cores, old and new in turn. Every run is shown. The first two decisions were measured together, and with [paged indexes](state-beyond-the-heap.md).

| | Before | The queue and LZ4 |
|---|--:|--:|
| Lowest rate in 10 s of the changes | 55,538; 14,063; 39,638 | 59,250; 48,300; 59,663 |
| Acknowledgement p99, steady, ms | 454; 537; 171 | 99; 101; 104 |
| During the changes | 1,116; 7,733; 3,382 | 212; 1,957; 177 |
| Lag p99 during the changes, ms | 1,608; 2,246; 1,959 | 1,289; 1,360; 986 |
| The four changes, s | 6.7; 12.0; 8.1 | 5.7; 9.1; 7.0 |

Three later runs had the pausing merges too, but also others' work: cheaper backfills, and four cores fewer of scans. Their lowest rates were **59,139, 59,700 and 60,034,** and 58,200 in steady traffic.
Acknowledgement p99 in the changes was 110 to 219 ms, and lag p99 1.1 to 1.2 s. The disk never fell to its low speed in those, so **what the pause gains by itself is not known.**

## The collector was not it
On `parcels` at 10M rows the disk is no limit, yet the aims of 100 ms and 1 s during changes are missed. The host was busy in all these runs, and a second one with the launcher's flags was cut off at 85 s.

| | 12 changes, s | Pauses' p99, ms | Acknowledgement p99 | Lag p99 |
|---|--:|--:|--:|--:|
| The launcher's flags | 17.7 | 59 | 171 | 1,314 |
| `MaxTenuringThreshold=1` | 18.7; 18.4 | 45; 43 | 204; 220 | 1,424; 1,410 |
| That, and a pause goal of 50 ms | 19.4; 18.9 | 52; 49 | 261; 161 | 1,442; 1,463 |

Pauses got shorter, and writers gained nothing. Neither flag was adopted.

## Not built, and wrong guesses
- **Merges still write twice what checkpoints do,** and that grows with the logarithm of the state. We expected a wasteful policy. But on paper, over 64 checkpoints it rewrites a row 3 times, tiers of four 2.5 times,
  and a first tier of eight 2.1 times. The last would save a fifth of all bytes, for two or three more runs in every probe and scan.
- A ranking could keep only the keys of the rows that it does not show, and look the rest up.
- If the log has a disk of its own, its slow flushes still pause merges, for nothing.
