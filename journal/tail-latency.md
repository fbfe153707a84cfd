# A read's tail was waiting for a core, and then for the collector

**Problem.** At 92d1854, with five nodes on one quiet 32-core machine, 20M rows and 60,000 changes/s, a read by key had a
p99 of 28-32 ms and an acknowledgement 73-117 ms. The aims are 20 and 100. One step earlier, at fd346b9, a log entry
confirmed each read and epochs were routed on the coordinator's loop: reads had a p50 of 15-18 ms (then 6.5) and a p99 of 67-75.

All figures are milliseconds, p50 / p99. The trials ran `shunt bench --nodes 5 --rows 4000000 --rate 60000 --settle 15
--hold 12` with six or seven changes, once each. A p99 rests on a dozen samples, so only large differences count.
Each table has its own build and machine; compare within one.

## Wrong guess: the collector first
| | Read, steady | Read, changes | Write, steady | Write, changes |
|---|--:|--:|--:|--:|
| G1 | 7.7 / 32 | 7.8 / 49 | 15.7 / 79 | 15.5 / 69 |
| G1, huge pages | 7.0 / 31 | 7.8 / 56 | 15.6 / 66 | 16.2 / 88 |
| The same, with a pause goal of 10 ms (pauses stayed at 12) | 5.9 / 27 | 7.2 / 49 | 12.3 / 65 | 14.6 / 87 |
| Huge pages, a young generation of 2 GB, 12 threads | 7.2 / 30 | 7.2 / 39 | 15.2 / 95 | 14.8 / 99 |
| ZGC | 6.2 / 27 | 7.9 / 45 | 13.6 / 89 | 16.7 / 126 |
| Generational Shenandoah | 7.1 / 31 | 6.9 / 44 | 15.8 / 88 | 14.2 / 88 |

Without pauses the tail stayed. A throwaway trace of each hop showed why: even the hand-over to the coordinator's loop
had a p50 of 0.1 and a p99 of 4-5, under every collector. An epoch takes all cores at once, and Linux lets a running
thread finish its turn of 2.8 ms. A read has about ten such hops.

## Telling the scheduler
| | Read, steady | Read, changes | Write, steady | Write, changes |
|---|--:|--:|--:|--:|
| Nothing | 5.1 / 22 | 6.3 / 40 | 10.3 / 41 | 11.8 / 88 |
| Shard and replica threads in `SCHED_IDLE` | 5.8 / 22 | 6.0 / 43 | 10.7 / 34 | 11.5 / 50 |
| **Turns of 0.5 ms for the other threads (chosen: `Urgency`)** | 4.4 / 19 | 5.1 / 45 | 8.3 / 42 | 9.7 / 64 |
| Those, and shards in `SCHED_BATCH` with turns of 10 ms | 4.2 / 22 | 4.7 / 41 | 8.0 / 36 | 8.3 / 73 |
| Those, and shards in `SCHED_BATCH` at nice 10 | 3.8 / 19 | 4.2 / 39 | 7.3 / 39 | 8.3 / 59 |
| Those, `SCHED_IDLE`, six entries in flight and huge pages | 4.6 / 20 | 5.4 / 36 | 9.4 / 35 | 10.1 / 62 |

Nice 10 was a little better still, but it would let any other busy process starve the shards, and the 10 s promise with
them (reasoned). Short turns change nobody's share. They need Linux 6.12; older kernels ignore them.

## Two costs of a change
- Reads wait for the new catalog after a swap, and all 340 KB of it were encoded and decoded. Gateways now get edits to the
  layout that they have (`VersionLayout`). Edits name their base by a stamp, as a version's content can change under one number.
- Planning took a median of 230-330 ms on a busy node, and a profile put 40% of it in normalizing. `GraphNormalizer` now
  reuses a view's normal form while its definition, its inputs and the groups that it asked about are the same.

## The collector again
With all three in place, two runs each, p99 only:

| | Read, steady | Read, changes | Write, changes | First build, s | Resident, GB |
|---|--:|--:|--:|--:|--:|
| **G1 (kept)** | 26, 22 | 29, 34 | 73, 94 | 9.3, 8.4 | 2.5, 1.6 |
| G1, quick to grow its heap (`GCTimeRatio=199`) | 29, 17 | 47, 28 | 64, 86 | 7.3, 7.8 | 4.0, 3.8 |
| ZGC | 20, 19 | 27, 21 | 75, 81 | 9.4, 9.6 | 5.2, 5.3 |

Now ZGC shows. But it takes its whole heap, its worst steady reads were 107 and 123 against 44 and 32, and views were built
more slowly in both trials. Who wants it can set `SHUNT_NODE_OPTIONS='-XX:-UseG1GC -XX:+UseZGC'`.

## Before and after
20M rows, all 14 changes, three alternating runs of c67776d and of the three changes together. The first pair had a busier host.

| | Before | After |
|---|--:|--:|
| Read, steady, p50 | 5.9, 4.3, 4.3 | 4.4, 3.7, 4.0 |
| Read, steady, p99 | 27, 21, 22 | 21, 17, 21 |
| Read, changes, p99 | 54, 39, 42 | 31, 39, 33 |
| Write, steady, p50 | 12.8, 9.5, 9.6 | 8.9, 8.1, 8.7 |
| Write, steady, p99 | 50, 57, 55 | 55, 46, 59 |
| Write, changes, p99 | 116, 94, 93 | 76, 106, 90 |
| The first three changes (metadata), s | 2.35, 2.13, 2.15 | 2.00, 1.84, 1.94 |
| All 14, s | 16.7, 14.6, 14.8 | 14.6, 13.6, 14.6 |
| Cores busy, steady | 13.4, 10.1, 11.4 | 13.2, 12.0, 13.0 |

The medians and the metadata changes gained in every pair. The writes' tail did not: it had already come down with the
engine's own changes. Steady CPU may have risen. A read's p99 is at the aim when steady and over it during changes.

**Left.** A migration's whole plan is decoded on the log's apply thread, whose longest stalls were 45-70 ms during
changes. The planner's other stages still redo every view. Neither was tried.
