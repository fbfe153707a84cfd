# Compress a write where it arrives, and once

**Problem.** The coordinator's one thread compressed every entry of the log with LZ4. With rows of 1 kB that was nine tenths of its time, so no cluster could pass about 100,000 of them a second.
Each voter then compressed the same rows again, for its snapshots of the ledger.

## Options
| Option | |
|---|---|
| Compress on other threads of the coordinator | The ceiling would be its cores, and would not grow with the nodes. Not built |
| Do not compress | The log's flushes then [held up acknowledgements](bytes-written.md). Not built |
| The ledger keeps only the compressed rows | It would take less memory. But an epoch, a `DELETE`'s index and the check for conflicts would each unpack them. Not built |
| The gateway compresses each block of rows, which keeps both forms, and is sent and stored in the compressed one | Chosen |

A block under 1 kB is left to its entry, as small transactions compress well only together. A sample of 4 kB spares the attempt on text that gains nothing, which is also the slowest to try.
A snapshot with 4 MB of such blocks is not compressed at all. Below feature level 6 all is as before.

## What it gained
Three nodes that share three cores of a busy machine. Thirty clients overwrite 100 rows of 1 kB of random digits in each transaction. One run each.

| | `c1ad8fcb` | Now |
|---|--:|--:|
| Rows a second | 34,249 | 46,604 |
| The share of a core that the coordinator's thread took | 0.32 | 0.13 |
| So it has room for | 108,000 | 361,000 |
| Snapshots, in cores on the coordinator's node | 0.21 | Under 0.14 |

The aim was twice the rate on six cores, which was not run. These rows do not compress, so the run shows the ceiling and not the saving on the gateway's link.

**Cost.** The backlog holds both forms, and counts both: rows that shrink to 60% take 1.6 times their room until the next checkpoint. The coordinator unpacks a block twice, when it comes and when its entry is applied.
