# Backfills and patches on traces

## The problem
Under ingest, 62 of the 226 s that the changes of `parcels` took went to epochs that only applied a patch, or only caught up with writes. A patch went through
the live epochs in pieces, row by row, and took turns with the writers. A backfill had operators of its own, and wrote its rows three times: as saved chunks,
as a segment's blocks, and in RocksDB's compaction. Each stage cost two epochs and a poll, and every scan paused once a second for its range.

## How a patch reaches the forks below it
| Option | Outcome |
|---|---|
| Pieces through the epochs, as before | Not kept. It needs a pace, surcharges for fan-out, and a way to tell a write's overrun from a piece's |
| Attach the patch, and compute its readers' changes in the background while they stay live | Wrong, by reasoning. A lookup finds its facts through referrers. While those are still owed the patch, a live change of a dimension misses facts for good |
| One snapshot for the whole migration, all levels without an epoch, and then rounds of catching up | Not built. It would spare the wait for an epoch at each stage. But no stage could be saved alone, and the last round is a long epoch |
| **Each fork below stands still, and gets its source now less its source at the start** | Built. It is one more kind of backfill, so it resumes, is paced and is attached like the others |

Nothing records a store's changes between the two snapshots. They share most of their runs, so the store can differ only in the keys of the other runs.
Those keys are looked up in both, and the join derives its changes as in an epoch. If the other runs have over half as many rows as the stores, both snapshots are scanned
instead, and equal rows cancel before the shuffle. That half is a guess, and was not measured.

## Ranges without a pause
A scan hands out pieces in the order of their keys. An epoch closes the range, later pieces belong to the next, and receivers keep the two ranges' rows apart. A piece
is sized by what the last one cost, to about 150 ms, as a range waits for its pieces. The saved runs are the ones that are attached.

## Figures
All are from four cores of a machine whose other cores were overloaded. The same work varied by a third.

`BackfillBenchmark`: processor seconds of the engines' threads, warm, with ten shards on five nodes. Single runs.

| | First build | Changes | Stored rows read, M | Written, M |
|---|--:|--:|--:|--:|
| `parcels`, 6M rows, binary joins | 23.7 | 31.2 | 57; 68 | 34; 18 |
| The same with lookups, from a planner still in work | 14.5 | 16.9 | 74; 93 | 31; 9 |
| `nexmark`, 3M rows, merging above 8 runs, cold | 58.0 | 9.7 | 63; 9 | 45; 4 |
| The same, merging above 24, with sorts 1.6 times as large | 50.8 | 7.4 | 47; 6 | 45; 4 |

The last gain is partly cost moved: the shard merges those runs after the swap.

**Roofline.** The hand-written prototype did change 11 at 10M rows in 1.3 core-s, which is 0.8 at 6M. The engine takes 12.7, or 6.1 with lookups: 8 to 16 times as much.
With lookups that is 175 ns for each stored row that it reads, and it reads eight times as many as the prototype's layout needs. The profile is flat: reading and
joining 45%, expressions 24%, sorting and writing 17%, the shuffle 10%. No method has over 8%.

`shunt bench` on one node of four shards, with `parcels` at 1.25M rows and 7,500 changes a second. The runs alternate.

| | The 12 migrations, s | Lag during them: p99, s |
|---|--:|--:|
| A due epoch of writes always goes first | 13.4, 14.7 | 0.75, 0.60 |
| **0.35 s between such epochs, while stages follow each other within a second** | 10.3, 10.1 | 0.90, 0.86 |
| That, and one checkpoint for all the stages of 0.6 s | 11.2, 10.5 | 0.97, 1.07 |

A stage can be attached only as an epoch begins. With epochs of writes back to back, each of twenty stages lasted one, however little it had to do.

## Wrong guesses
- **That a checkpoint after each stage was dear.** Sharing them gained nothing, and was taken out again. It is in `dfdcf614`.
- **That only a migration's own stores could be held.** Inputs share a join, whose sides then list a new accumulator that the live input does not read. And a new total that
  needed no scan shared an input with live totals. Live views stood still, and the benchmark found wrong reads that the tests run until then had not. An input now waits only for
  the columns that it reads, such a total gets a scan, and the rehearsal refuses any plan that would hold a live store.
- **That a space keeps its runs readable.** A merge that had begun before the snapshot replaced them, and their files were deleted under the scan.
- **That backfills of one pass end their ranges together.** One could be saved an epoch before the other, which then read the whole pass again after a failover.

## Left open
- The few changes of a source with lookups are one piece on each shard. If they reach many facts, no range is saved meanwhile.
- Where nearly all rows differ, a fork scans its source twice. Admission may choose a second copy, but a running backfill cannot.
- An index that gains a column is still built anew.
- A batch is a new set of arrays at every step: 300 to 3,000 bytes of garbage for each row read.
