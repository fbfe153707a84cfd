# The bytes of a backfill: written twice, and no more

## The problem
On forty machines, merges, replicas, the transport and the kernel's network took up to a third of a machine while backfills ran. After change 11 and the first build, the swap waited 3 and 5 s for its checkpoint.

Not all of that third follows the bytes. Change 10 stores 0.5 MB on a node, and those columns still took 17% there. They took 28% in change 11, 32% in the first build and 35% in change 02.
**So a backfill that moved no byte would gain 11 to 18% of a machine.**

## The count
A throwaway trace counted every file, shuffled chunk and piece of a replica: `parcels`, 24M rows, three nodes and three shards, 800 changes a second. So a shard has 8M rows, where it has 19M on forty machines. MB, before the changes below:

| | Stored, one copy | Shuffled | Written by sorts | By last steps and checkpoints | Merged while it ran | Only moved | Sent to replicas |
|---|--:|--:|--:|--:|--:|--:|--:|
| First build | 713 | 364 | 841 | 60 | 201 | 104 | 2,396 |
| 02 | 56 | 37 | 58 | 2 | 33 | 8 | 204 |
| 06 | 28 | 28 | 26 | 6 | 23 | 11 | 135 |
| 11 | 161 | 119 | 160 | 22 | 111 | 29 | 647 |
| The first build and all 12 changes | | 582 | 1,119 | 112 | 867 | 192 | 4,590 |

Merges lag, so a change's column has those of earlier ones too. No scan spilled to a temporary file. A row takes 5.3 bytes, of which its run's filter takes up to 1.6.

**The limit** is the stored bytes, written once and sent to two followers: about half of the last line. Every byte is sent exactly twice, so the excess is all in the writing.
Merges and moves wrote 0.95 bytes for each that sorts did, although many stores needed no merge.

What a row of a run costs, on a busy machine:

| | ns |
|---|--:|
| Partitioning and packing it for the shuffle | 70 |
| Sorting and writing it | 140 |
| Merging it | 55 to 135 |
| Each of its two copies, at 5.5 ns a byte for both ends, with TLS and the follower's disk | 29, and the machines' tunnels |

## What was changed
| Change | The waste | By itself |
|---|---|---|
| Runs that a large merge is due to take are left alone until it does. Files of 1 to 4 MiB are no longer moved for being many | A backfill leaves hundreds of files of one run. Past 64, the small lane copied them to new files, or merged a few, and the large lane then merged them all | In the same count, moves fell from 192 MB to 15, merges and moves together from 1,061 to 851, and replicas from 4,590 to 4,119. One run each, and some merges were still due at both ends |
| A large merge that a backfill's snapshot overtakes keeps its result until the snapshot has gone, for at most 240 seals | The result had been sent to the followers, was thrown away, and was made again | 53 MB of those 851 were thrown away. The count was not repeated |
| A backfill's runs are merged in the large lane, however small they are | A third of their bytes were in runs of up to 1 MiB, whose lane gives way to nothing | It moves at most 100 MB of the 851 out of the way of epochs. More shards make that share larger. Not timed |
| Large merges keep to their eighth until the backfill's checkpoint is recorded | They ran at full speed from the last scan on, to the disks and followers for which the swap waited | Reasoned from the timelines. One machine does not show the wait, so **it has not been measured** |
| `LargeSort` packs each row into 95 bits, deals those into buckets, and sorts, unpacks and writes a bucket at a time | A large sort made about ten passes over arrays that the cache does not hold | Below |

Nanoseconds a row to sort and pack a run, with three threads at once, old and new in turn:

| Rows in the sort | 16,000 | 65,000 | 260,000 | 1M |
|---|--:|--:|--:|--:|
| A key and a value, as for `MIN` | 57; 63 | 61; 60 | 74; 59 | 135; 74 |
| A key and four totals | 80; 101 | 91; 100 | 110; 98 | 246; 119 |
| A ranking of five columns | 79; 89 | 87; 85 | 100; 83 | 177; 103 |
| Referrers | 57; 63 | 62; 58 | 70; 59 | 130; 56 |

So it takes only sorts of over 131,072 rows. It also leaves alone rows that are wider, hold texts as bytes, are in order already, or have few keys: on the last, it took 48 ns against 18 to 24.
**Whole backfills gain far less,** since most of their sorts are of a few hundred thousand rows. Before that threshold, `BackfillBenchmark` at 10M rows on five shards, side by side, spent 5% less in sorts. Change 02, whose sorts are the largest, went from 1.14 to 0.89 core-seconds.

**All five together do not show in the time to live on one machine,** whose network costs little and which has cores to spare. `parcels`, 20M rows, five nodes and five shards, 20,000 changes a second, old and new in turn:

| | Before | After |
|---|--:|--:|
| First build, s | 11.34; 8.78; 8.32 | 9.33; 8.74; 8.44 |
| The 12 changes | 15.74; 14.14; 13.48 | 13.94; 14.11; 13.42 |
| Their backfills | 6.90; 6.09; 5.93 | 5.76; 5.70; 5.59 |
| Change 11 | 4.41; 4.16; 4.11 | 3.81; 3.93; 3.65 |
| The worst lag in the changes | 1.98; 1.73; 1.69 | 1.80; 1.76; 1.71 |
| Steady cores, in the 2 s soon after the first build | 16.3; 13.9; 14.8 | 15.7; 15.2; 14.6 |

The host was busiest in the first run of each. None of this has run on forty machines.

**Costs.** A shard keeps more files of 1 to 4 MiB. A new store stays in 4 to 24 runs for longer, so lookups in it, and the scans of a change that follows at once, cost more meanwhile. While a result is held, it takes its room on the disk, and its shard starts no other large merge.

## Tried, and not taken
[The patch](spikes/buckets-and-buffers.patch) has the first three.

| | Why not |
|---|---|
| Dealing whole columns into buckets, which suits any row | 64 to 120 ns for a million narrow rows, where packing takes 45 to 100, and the plain sort 100 to 195. Rows of 15 columns went from 212 to 242, as each step allocates its result |
| Packing only the keys, and fetching the other columns by the row's number | Rows of 15 columns went from 208 to 293. The plain sort fetches a column at a time, while that is in the cache |
| One copy less in decoding a message, and larger buffers for sockets and TLS | A replica's byte cost 5.4 ns without them, and 5.1 with them. The profile is flat: system calls are about a third, and encryption 3% |
| Merges in batches of 4,096 rows | 15% of a merge of 5 runs, and nothing of 20, for four times the memory |

These were reasoned from the prices above, and not built:
- **Followers that merge by themselves** would spend 55 to 135 ns to save 29.
- **A chain of replicas** moves the same bytes. Each node leads about as much as it follows, so no link is spared.
- **Saving a range's rows unsorted, and sorting them once at the end,** saves about 100 ns a row. But it puts the second write, and its two copies, before the swap, where a merge comes after it.
- **Runs of ranges without filters** would be up to 30% smaller. Until their merge, each live write would read a block of every run.
- **Adding rows up before the shuffle** is done already where it pays. The large stores have about four rows for a key, and those lie on different shards.

## What stands in the way
A fault may cost only a few seconds of scans, so each range's rows must reach three disks. With keys in no order, each range's run spans all keys, and only a second write makes them one.
That is the factor of two that is left. The first write could go only with that promise, and the second only at the readers' expense.
