# Benchmarks of the earlier engine

The runs of the engine that kept its state in RocksDB, newest first. [benchmarks.md](../docs/benchmarks.md) has the method and the present figures.

## What the fixes cost

`40f579d`, before [the fixes](../CHANGELOG.md#fixed-in-03), against `14e6f9b`, which has all but the last few. They alternated on one machine of
32 cores and 125 GB, three runs each, with new rows. [Each run's figures](results/20M-40f579d-and-14e6f9b.txt) are kept.

```
./shunt bench --nodes 5 --rows 20000000 --rate 60000 --settle 20 --hold 10      # and with --workload examples/parcels
```

**Shunt is slower with them.** The median acknowledgement takes 73% longer on `larkspur` and 46% longer on `parcels`, and during the changes 92% and 130% longer.
The first build takes 25% and 28% longer. Larkspur's 14 changes take 15% longer, which is within the old runs' range. Parcels' 12 take 16% longer, and 7% less ingest is held meanwhile.
Both workloads together take 16% more CPU. No change was refused, no read failed and no invariant broke; contents were not compared.

| Median (range); bold if every run was worse than every old one | `larkspur`, `40f579d` | `14e6f9b` | `parcels`, `40f579d` | `14e6f9b` |
|---|--:|--:|--:|--:|
| Load, s | 9.1 (8.9-13.2) | 10.9 (10.4-11.5) | 7.9 (7.7-8.4) | **9.3 (9.2-9.3)** |
| First build, s | 8.6 (7.8-10.7) | 10.7 (10.6-11.9) | 14.6 (14.6-17.0) | **18.8 (18.2-19.6)** |
| All changes, s | 19.4 (18.1-26.5) | 22.2 (22.0-22.9) | 92.3 (82.8-102.1) | **107.4 (105.6-108.2)** |
| The worst change, s | 2.9 (2.6-6.7) | 3.5 (3.5-3.5) | 26.5 (22.8-26.6) | **30.5 (28.3-31.8)** |
| Changes/s held, steady | 59,999 (59,961-60,074) | 59,999 (59,998-60,074) | 59,924 (59,511-59,961) | 60,074 (59,959-60,261) |
| Changes/s held during the changes | 60,005 (59,991-60,012) | 60,006 (59,894-60,010) | 44,786 (43,669-50,879) | **41,808 (40,317-42,365)** |
| Acknowledgement, steady, p50, ms | 12.5 (11.8-13.0) | **21.6 (21.1-22.8)** | 15.6 (13.9-16.2) | **22.8 (22.6-26.1)** |
| Acknowledgement, steady, p99, ms | 57 (52-60) | **88 (80-96)** | 170 (100-218) | 147 (130-154) |
| Acknowledgement during the changes, p50, ms | 13.0 (12.7-15.9) | **24.9 (24.5-25.9)** | 26.4 (25.0-29.7) | **60.8 (58.4-65.1)** |
| Acknowledgement during the changes, p99, ms | 112 (98-175) | 123 (120-134) | 1,217 (1,173-1,317) | 1,098 (1,019-1,130) |
| Worst lag, s | 1.7 (1.5-2.1) | 1.7 (1.7-2.0) | 5.2 (4.9-5.9) | 4.2 (3.9-4.2) |
| The fullest node after the first build, MB | 315 (315-321) | **327 (325-350)** | 1,010 (1,010-1,017) | **1,074 (1,054-1,174)** |

The host was busiest in the first run of `40f579d`, which widens its ranges: over both workloads the processors waited 90 s for it, against at most 12 s in the other runs.
[With fewer of the fixes](results/20M-40f579d-and-the-fixes.txt), Larkspur's changes took 21.5 s against 22.5, and those of `parcels` 107 s against 85.

**Fewer estimates were close.** Of the migrations of `parcels` that took over 3 s, 13 of 20 were within a factor of 2, against 16 of 20; with fewer of the fixes it was 15 of 19 against 14 of 20. At `14e6f9b` none passed a bound.
[An earlier comparison](results/parcels-20M-40f579d-and-df27ff8.txt) had 6 of 18, and one bound passed in time, as [cold code was timed](bugs/window-passed.md#cold-code).

**Failovers cost more ingest.** On `parcels` at the full rate, with nodes killed throughout, [one run](promise-audit.md) at `1c15820` held 15,800 changes a second, and one at `40f579d` held 26,000.
The worst lag was 9.0 s instead of 10.5. The later run shared its machine with builds, so it overstates the cost by an unknown amount.

The sections below are from before the fixes.

## Parcels

[results/](results) has the raw output. Invariants were checked in every run, and none broke; contents were not compared.
Five nodes and three replicas on 32 cores, at `8ed984c`, three runs with new rows:

```
./shunt bench --workload examples/parcels --nodes 5 --rows 20000000 --rate 60000 --settle 20 --hold 10
```

| 20M rows, 60,000 changes/s asked | `165e749`, on five machines | Reach | Measured | |
|---|---|---|---|---|
| The 12 changes | over 20 times DuckDB | 85 s | 97, 101, 90 s | **missed** |
| The worst, change 11 | over 600 s | 30 s | 26, 25, 25 s | reached |
| Change 04 | 168-229 s | | 11, 13, 10 s | |
| Change 08 | 393 s | | 15, 13, 14 s | |
| First build | 81-89 s | 20 s | 17, 16, 16 s | reached |
| Changes/s held during the changes | | 60,000 | 42,500, 33,500, 47,500 | **missed** |
| Lag during changes, p99 | up to 19 s at 2,000/s | 2 s | 5.0, 5.6, 4.5 s; 8.5 s at worst | **missed** |
| Acknowledgement, p99 | 155 ms at 2,000/s | 100 ms | 1.4, 1.7, 1.3 s | **missed** |
| Read by key, p99 | 117 ms at 2,000/s | 50 ms | 125, 91, 85 ms | **missed** |
| Disk on the fullest node after the build | 3.0 GB | 1 GB | 1,010-1,013 MB | about reached |

**Writers were held back during the changes**, so the times to live are kinder than they would be at the full rate. Steady traffic alone
keeps 16-18 of the 32 cores busy. [a-busy-node.md](a-busy-node.md) has the profile and what was tried. Of the 19 migrations
that took over 3 s, 14 were within a factor of 2 of their estimate, and **one passed its bound in time**.

Alternating on that machine, at a size that both commits finish (`--rows 2000000 --rate 6000 --settle 10 --hold 5`). The first pair had a
busier host. At this size most of a change's time is starting the command and planning.

| | `165e749` | `8ed984c` |
|---|--:|--:|
| The 12 changes, s | 36.1, 22.6, 21.9 | 17.1, 16.6, 16.6 |
| Change 11 | 17.3, 6.7, 6.8 | 3.0, 2.8, 3.0 |
| Change 06, a patch | 2.4, 1.6, 1.5 | 2.2, 2.3, 2.3 |
| Change 01, metadata | 0.70, 0.57, 0.58 | 0.81, 0.76, 0.79 |
| Lag during changes, p99, s | 3.0, 1.5, 1.7 | 0.8, 0.5, 0.6 |
| Peak disk of all nodes, GB | 4.1, 4.0, 3.9 | 1.4, 1.3, 1.3 |

On five machines of 6 cores, with TLS and `--memory 8g`, single runs. DuckDB had 8 threads on a sixth.

| | 20M rows, `9f627ec` | 20M rows, `33da11d` | DuckDB in those two | 100M rows, `0125b43` |
|---|--:|--:|--:|--:|
| First build, s | 24 | 21 | 9, 10 | 60 |
| The 12 changes, s | 130 | 111 | 39, 43 | 393 |
| The worst, s | 36 | 29 | 6 | 93 |
| Changes/s held during the changes | 31,400 | 37,600 | | **12,100** |
| Worst lag, s | 4.8 | 4.3 | | 6.5 |

In the second run, change 11 took 532 MB against a bound of 149. The first run bounded it at 15,800, and we have not found why they differ.
Asked for 90,000 changes/s for five minutes with no migration, those machines
**held 50,400**; the target is 150,000.

## Larkspur, since backfills run in bulk

At 100M rows and 60,000 changes/s, the first build is faster, but **the 14 changes together take a third longer**.
Each spends longer before it starts, as plans are now rehearsed and joins searched, and each
level of a small change needs epochs of its own. Acknowledgements are slower too, probably as a `DELETE` now looks up its keys.

On 32 cores, alternating (`--nodes 5 --rows 100000000 --rate 60000 --settle 15 --hold 5`). Only these figures were kept.

| Seconds | `165e749` | `233eb73` |
|---|--:|--:|
| First build | 22.5, 18.0, 18.7 | 13.4, 14.8, 13.6 |
| **14 changes** | **19.6, 19.0, 18.9** | **25.8, 25.3, 26.2** |
| Change 01 (metadata) | 0.84, 0.74, 0.84 | 1.19, 1.02, 1.31 |
| Change 04 | 4.4, 4.5, 4.6 | 5.0, 4.4, 4.0 |
| Change 05 | 3.1, 2.0, 2.1 | 3.8, 3.6, 4.4 |

On five machines of 6 cores, alternating (`--settle 20 --hold 10`):

| Seconds | `165e749` | `33da11d` |
|---|--:|--:|
| First build | 27.7, 26.2 | 18.9, 19.0 |
| **14 changes** | **25.2, 26.1** | **35.3, 34.8** |
| Change 01 (metadata) | 1.1, 0.9 | 1.5, 1.4 |
| Change 04 | 7.4, 8.4 | 5.5, 6.5 |
| Change 05 | 2.4, 3.1 | 7.0, 5.1 |
| Steady acknowledgement, p50, ms | 14, 12 | 25, 27 |

## Larkspur on one machine

This and all that follows was measured at `165e749` or before, when new state was filled inside the epochs.

Five nodes and three replicas on 32 cores, at 60,000 changes/s, with new rows for each run.

![Time to live for each change at 100M rows, beside DuckDB recomputing with no ingest](results/time-to-live.svg)

| | Reach | Aim | Measured | |
|---|---|---|---|---|
| 14 changes, 20M rows | 30 s | 6.7 s | 10.9-13.8 s by the referee; 13.6-14.6 s by `shunt bench` | reached |
| 14 changes, 100M rows | 46 s | 11.5 s | 13.2, 23.7 and 40.7 s | reached |
| A metadata change | 1 s | 0.5 s | 0.4-0.9 s at 20M; at 100M 0.4-0.6, 0.5-1.0 and 0.8-1.3 s | **missed in the two slower runs at 100M** |
| Lag during changes, p99 | 2 s | 1 s | 1.4 s at 20M; 1.9, 2.0 and 2.6 s at 100M; never over 2.9 s | **missed in the slowest** |
| Lag with a fault mid-migration | 10 s | 5 s | 5.3 s at worst, over the referee's [14 faults](fault-runs.md) at 20M rows | reached |
| Acknowledgement, p99 | 100 ms | 50 ms | steady 40-94 ms; during changes 76-123 ms at 20M, 200-339 ms at 100M | **missed during changes** |
| Read by key, p99 | 20 ms | 10 ms | steady 17-21 ms at 20M, 8-35 ms at 100M; during changes 31-98 ms | **missed** |
| Rate held for ten minutes | 90,000/s | 180,000/s | 180,000/s at 20M rows, with a lag of 1.2 s at worst | reached, and the aim |
| `COPY` | 0.5M rows/s | 2M rows/s | 1.8-3.3M rows/s | reached |
| A node's memory, 100M rows | 8 GiB | 4 GiB | 3,485-4,016 MB | reached, and the aim |
| 60,000/s on 40 nodes on the one machine | lag of 10 s | | held at 5M rows, with a lag of 1.8 s at worst; 14 changes in 25.9 s | reached |

The chart is the middle one of the three runs at 100M rows. The reach at 20M is a quarter of PostgreSQL's 121 s, from an
[earlier run on 8 cores](spikes/peers/RESULTS.md). The aims are DuckDB's times, which Shunt has not met.
[tail-latency.md](tail-latency.md) has the runs of `shunt bench` at 20M, and the profile of the missed latencies with
what was tried: a request waits for a core while an epoch has them all, and then for the collector. That profile was taken at
4M rows; the longer tails at 100M have none of their own. A metadata change is mostly [the command's start-up](command-start-up.md).
The long run was `--rate 180000 --hold 600 --changes 0`, and that of 40 nodes `--nodes 40 --rows 5000000`, both at `f6feef2`.

### 20M rows, against the baseline
The referee with `--nodes 5 --rows 20000000 --rate 60000 --checks 0 --no-verify`, alternating, on an idle AMD machine whose host
was busier during the first pair. It checks invariants, and found nothing wrong; it did not compare contents here. It runs `plan`
first, and `apply` reuses that, so these times leave out planning.

| | Baseline, `19883f7` | `f6feef2` |
|---|--:|--:|
| **14 changes, s** | **74.9, 62.8, 45.9** | **13.8, 10.9, 11.2** |
| Change 01 (metadata) | 2.4, 1.7, 1.9 | 0.52, 0.45, 0.44 |
| Change 04 (the worst) | 21.7, 14.7, 10.1 | 2.6, 1.5, 1.5 |
| Change 05 | 12.6, 11.3, 8.2 | 1.4, 1.1, 1.3 |
| Change 11 | 8.7, 8.7, 6.4 | 1.1, 1.0, 0.9 |
| Load, s | 30.3, 24.7, 21.2 | 11.1, 9.7, 9.4 |
| First build, s | 24.1, 27.2, 21.3 | 11.8, 9.0, 9.5 |
| Lag p99, s | 2.5, 2.8, 2.3 | 1.3, 1.4, 1.4 |
| Acknowledgement p99, ms | 154, 125, 123 | 123, 87, 77 |
| CPU of the whole run, s | 3,919, 3,474, 2,715 | 1,732, 1,270, 1,251 |

On the way, `shunt bench --nodes 5 --rows 20000000 --rate 60000 --settle 20 --hold 15`, which does include planning, gave 48.1,
41.4 and 38.2 s at `fd346b9`, alternating with 16.7, 17.0 and 17.3 s at `92d1854`. Between those came column blocks, swaps that
need no epoch, and fills that take turns with writes.

### 100M rows
That command with `--rows 100000000`, and `--duckdb JAR`. Invariants were checked, and contents were not compared.

| Seconds | `fe1132b`, Intel | `f6feef2`, AMD | The same, on a busy host | `f6feef2`, AMD, at 20M |
|---|--:|--:|--:|--:|
| **14 changes** | **13.2** | **23.7** | **40.7** | **13.7** |
| DuckDB, all 14 | 12.0 | 11.5 | | 6.7 |
| 04 | 4.1 | 6.6 | 10.0 | 1.7 |
| 05 | 1.3 | 2.2 | 6.5 | 1.3 |
| 06, 10, 12 and 14, which read no base table | 2.5 | 4.8 | 8.5 | 4.6 |
| Cores busy in steady traffic | 8.3 | 15.7 | 15.7 | 11.7 |
| Peak disk, all nodes | 11 GB | 11 GB | 11 GB | 4.6 GB |

The two commits differ in nothing that is timed here but the estimate. In the slowest run the machine's processors waited 437 s
for their host, against 75 s and 1 s in the other two on it; that is the likely cause, and not a proven one.

## Estimates against outcomes
`shunt bench --nodes 3 --rows R --rate W --settle 15 --hold 5`, with and without `--full-refresh`, on machines of 8 cores:
three rounds, at `6c4518f` and `fe1132b`. These are all the migrations that took over 3 s; misses are bold.

| Rows | Changes/s | Migration | Expected / took, s |
|--:|--:|---|---|
| 5M | 2,000 | First build | 9.8 / 8.1, 8.0 / 7.3, 10.2 / 7.4, 9.5 / 8.7, 9.3 / 9.4, 9.5 / 8.7 |
| 5M | 2,000 | 04, full refresh | **11.9 / 4.4**, **1.8 / 4.1**, 2.8 / 4.0 |
| 5M | 2,000 | 05, full refresh | 5.6 / 3.8, 2.6 / 3.3 |
| 5M | 10,000 | First build | 8.3 / 7.1, 9.4 / 7.7, 10.2 / 8.2, 9.4 / 8.2, 12.2 / 7.6, 9.6 / 6.2 |
| 5M | 10,000 | 04, full refresh | 4.2 / 7.2, 4.0 / 5.1, 4.6 / 6.9 |
| 5M | 10,000 | 05, full refresh | 6.4 / 4.6, 4.1 / 5.5, 4.9 / 5.4 |
| 20M | 2,000 | First build | 15.8 / 17.9, 15.9 / 13.3, 15.4 / 10.7, 15.8 / 10.1, **50.7 / 10.2**, 16.1 / 11.0 |
| 20M | 2,000 | 04, full refresh | 6.7 / 12.2, 4.9 / 5.3, 4.2 / 6.1 |
| 20M | 2,000 | 05, full refresh | 10.0 / 8.9, 4.2 / 5.5, 4.8 / 4.2 |
| 20M | 2,000 | 06, full refresh | **1.1 / 3.1** |
| 20M | 10,000 | First build | 14.6 / 10.9, 16.1 / 9.5, 16.0 / 11.3, 15.3 / 12.4, 15.3 / 9.8, **61.9 / 11.4** |
| 20M | 10,000 | 04, full refresh | 6.6 / 8.5, 8.6 / 6.0, 5.7 / 6.7 |
| 20M | 10,000 | 05, full refresh | 7.0 / 5.9, 6.7 / 10.0, 5.6 / 7.3 |

**43 of 48 were within a factor of 2, just short of the nine in ten that we want.** None passed its bound in time or in disk,
where disk means the bytes of the migration's own stores and not the node's whole folder. Two first builds were put at five
times their cost, on the workload that the other runs judged well; we suspect their samples. At 3 billion rows, with the same model, the three long migrations were within a factor of 2; on 32 cores, at up to 100M rows, 10 of 11 were.

## At scale, sources and a long run

All that follows was measured at `165e749` or before, and has not been repeated on the present engine.

### Larkspur's size, on 40 machines

Forty virtual machines of 4 cores, 16 GB and 32 GB of disk, one node each (`--shards 160 --memory 12g`), three replicas,
TLS, and the client on another machine. They were 2 ms apart, behind tunnels that take some of their cores, and their
speeds differ. Each run had new rows and 60,000 changes/s. The commands are [those for several machines](../docs/benchmarks.md#commands).

| Rows | Commit | Load | First build | Metadata | 04 | 05 | 11 | All 14 | Lag p99 / worst |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 100M | `5be1a45` | 105 s, one client | 12 s | 0.6-0.9 s | 1.7 s | 1.4 s | 1.3 s | 14.5 s | 0.9 / 1.0 s |
| 1 billion | `027740b` | 405 s, one client | 40 s | 0.8-1.0 s | 8.2 s | 2.0 s | 2.8 s | 23.5 s | 2.6 / 3.0 s |
| 3 billion | `fa2f282` | 214 s | 81 s | 0.7-0.8 s | 22.9 s | 4.2 s | 4.1 s | 41.4 s | 2.1 / 2.3 s |
| 3 billion | `6c4518f` | not kept | 74 s | 0.5-0.7 s | 22.6 s | 3.4 s | 3.7 s | **38.6 s** | 2.6 / 3.1 s |

A later run at `165e749` took 52.3 s for all 14, with a lag of 2.3 s at worst.

The targets were 1 s for metadata, 60 s for changes 04 and 05, ten minutes for the worst, and no lag over 10 s. The first
two rows were loaded through the log, before large writes travelled as files. With `--full-refresh`, change 05 took 53.5 s.

At 3 billion rows no invariant broke, the totals of all 13 tables equalled the generator's, and `shunt verify --sample 1%`
found all 244 views right (7.6M rows, 72 s), in both runs. A whole `verify` was not run: it takes a view on one thread.
In steady traffic the last run had a p99 of 20 ms for acknowledgements and 18 ms for point reads, and 152 and 115 ms
during the changes. In the first, a node peaked at 5.5-6.7 GB of memory, ended with 4.0-4.4 GB on disk, and used 1.2-1.9
of its 4 cores on average, load included.

#### Scaling
Each machine has 75M rows and 1,500 changes/s, so both scans read 39M rows a machine. Single runs; the times are the cluster's own.

| Machines | 04 | Rows/s | 05 | Rows/s |
|--:|--:|--:|--:|--:|
| 5 | 20.3 s | 9.6M | 3.3 s | 59M |
| 10 | 19.6 s | 20M | 2.1 s | 187M |
| 20 | 18.6 s | 42M | 1.9 s | 413M |
| 40 | 21.9 s | 71M | 2.7 s | 574M |

Forty machines scan 7.4 and 9.8 times as fast as five; the target was 6.

#### Faults during change 04
At 3 billion rows, commit `43d5b84`. One run of `shunt bench --loaded --check-totals --hold 720 --changes 0` gave the
traffic, through twenty nodes that were spared, and the change was applied by hand. Each fault came 11 s after `apply`.

| Fault | Time to live | Added | Longest gap between epochs of writes |
|---|--:|--:|--:|
| None | 23.0 s | | 2.5 s |
| A machine loses power for 10 s | 24.7 s | 1.7 s | 2.5 s |
| The coordinator is frozen for 30 s | 30.9 s | 7.9 s | 2.9 s |
| A machine is destroyed | 30.8 s | 7.8 s | 5.0 s |

Over all of it the rate was held, the worst lag was 5.2 s, the longest acknowledgement took 3.4 s, ten reads failed, and no
answer or total was wrong. The destroyed machine's empty replacement had caught up 23 s after it was started. Work that was
redone is not counted anywhere, as `history` has only what checkpoints kept; the added time bounds it. This power cut dropped no
unflushed writes; [other runs](fault-runs.md) did.

### Sources
`scripts/bench-sources`, three runs at `6c4518f`, with the origins and three nodes on one machine of 8 cores. It keeps one
grouping view, and not Larkspur. All answers were right.

| Source | Thousand changes/s |
|---|--:|
| Kafka, plain JSON | 197, 174, 186 |
| Kafka, Debezium | 237, 206, 224 |
| Kafka, Debezium with schemas | 188, 188, 182 |
| PostgreSQL, first copy | 424, 351, 438 |
| PostgreSQL, stream | 168, 164, 162 |

### Three quarters of an hour
At `220e874`: three nodes of 4 GB on 8 cores, 5M rows to start, and `shunt bench --rate 5000 --hold 2700 --changes 0`, while a
loop applied the 14 changes and went back again, 67 times. None of the 1,005 applies failed. A round took 48 s at first and 38-42 s
from then on. Lag had a p99 of 1.1 s and was at worst 1.7 s. A node's memory rose to 2.7 GB in eight minutes and then crept to 3.3-3.4 GB;
disk went from 1.0 to 2.4 GB as the rows tripled. At the end `shunt verify` found all 241 views right.

Not run yet: a whole hour, and 1,000 live views.

## The new engine before it was tuned
By [the same method](#07521271-and-0367c8f7-against-3e0d3305). The first run of `3e0d3305` on each workload had a busy host.

| `parcels` ([each run](results/parcels-20M-3e0d3305-and-f621f67c.txt)) | `3e0d3305` | `f621f67c` | Target | |
|---|--:|--:|---|---|
| The 12 changes, s | 150.4, 125.5, 118.1 | 39.5, 34.9, 30.7 | half of DuckDB's | **missed**: 1.1-1.2 times |
| DuckDB on 32 threads, s | | 34.2, 30.4, 28.1 | | |
| Change 04, s | 16.9, 14.5, 16.4 | 1.6, 1.1, 1.2 | | |
| Change 05, s | 27.6, 21.1, 14.4 | 8.2, 7.8, 6.5 | | |
| Change 06, s | 29.9, 23.4, 20.6 | 7.3, 5.4, 5.1 | | |
| Change 08, s | 20.5, 21.1, 18.0 | 2.4, 2.3, 2.2 | | |
| Change 11, s | 35.3, 31.7, 33.1 | 9.1, 8.7, 7.8 | | |
| Change 01, metadata, s | 1.77, 1.19, 0.91 | 0.61, 0.64, 0.50 | 0.5 | **missed in two** |
| First build, s | 30.3, 20.5, 21.2 | 12.9, 10.8, 10.6 | DuckDB's | **missed**: 1.8-2.1 times |
| DuckDB's first build, s | | 7.1, 5.7, 5.1 | | |
| Load, s | 14.2, 10.4, 10.1 | 10.7, 9.3, 10.0 | | |
| Changes/s during the changes | 28,097, 36,858, 36,695 | 59,972, 60,017, 60,008 | 59,400 | reached |
| The lowest in 10 s | | 50,100, 51,488, 51,900 | 57,000 | **missed** |
| Lag during the changes, p99, s | 4.1, 3.7, 3.5 | 2.6, 2.2, 2.0 | 1 | **missed** |
| The worst lag, s | 6.5, 5.0, 4.4 | 2.9, 2.5, 2.3 | 3 | reached |
| Acknowledgement, steady, p50, ms | 77, 24, 31 | 15, 13, 13 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 1,358, 1,218, 1,063 | 1,765, 1,271, 1,255 | 100 | **missed**, and higher |
| Point read during the changes, p99, ms | 127, 90, 88 | 108, 95, 94 | | |
| Steady CPU, cores | 20.1, 14.3, 17.8 | 10.9, 9.9, 9.6 | 6 | **missed** |
| Peak disk, GB | 16.8, 16.0, 15.8 | 6.3, 5.9, 5.9 | 6 | **missed in one** |
| Peak resident memory, GB | 6.0, 6.4, 6.1 | 4.3, 4.5, 4.2 | | |
| Migrations of over 3 s within a factor of 2 of their estimate | 6 of 7, 4 of 6, 4 of 6 | 3 of 4, 2 of 4, 3 of 4 | 9 of 10 | **missed** |
| Bounds passed | 0, 0, 0 | 1, 1, 1 | 0 | **missed** |

All three runs of `f621f67c` are marked `RATE NOT HELD`: writers fell behind for some seconds, and then caught up. The bound that was passed is
that of change 12 on disk, which took 4.5-4.9 MB against 2.4-2.5. The four estimates that missed were too high, and three of them were of the first build.

| `larkspur` | `3e0d3305` | Just before `4ab84736` | Target | |
|---|--:|--:|---|---|
| The 14 changes, s | 25.9, 21.3, 21.7 | 14.4, 15.0, 14.6 | | |
| The five metadata changes, over all runs, s | 0.7-1.4 | 0.4-0.7 | 0.5 | **missed in some** |
| First build, s | 12.3, 10.9, 11.3 | 7.8, 8.0, 7.0 | | |
| Load, s | 14.6, 9.9, 11.0 | 10.8, 10.3, 10.0 | | |
| Changes/s | 60,000 | 60,000 | 59,400 | reached |
| The lowest in 10 s | | 59,025, 59,325, 58,500 | 57,000 | reached |
| Lag during the changes, p99, s | 1.8, 1.8, 1.5 | 0.8, 0.8, 0.7 | 1 | reached |
| Acknowledgement, steady, p50, ms | 30, 21, 22 | 16, 16, 14 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 171, 135, 131 | 94, 96, 115 | 100 | **missed in one** |
| Steady CPU, cores | 16.1, 14.4, 14.9 | 10.8, 11.6, 10.4 | | |
| Peak disk, GB | 4.3, 4.3, 4.2 | 3.3, 3.4, 3.6 | | |

## `7f23d2c5` against `3e0d3305`
The method is that of [the next section](#07521271-and-0367c8f7-against-3e0d3305).

| `parcels` ([each run](results/parcels-20M-3e0d3305-and-7f23d2c5.txt)) | `3e0d3305` | `7f23d2c5` | Target | |
|---|--:|--:|---|---|
| The 12 changes, s | 114.6, 104.1, 118.8 | 19.0, 19.3, 18.1 | half of DuckDB's | **missed**: 0.66-0.70 times |
| DuckDB on 32 threads, s | | 28.4, 27.5, 27.6 | | |
| Change 05, s | 14.2, 11.0, 14.4 | 4.1, 4.4, 4.0 | | |
| Change 06, s | 22.8, 16.9, 20.3 | 2.9, 2.9, 2.8 | | |
| Change 11, s | 30.5, 31.7, 36.2 | 4.8, 4.3, 4.4 | | |
| Change 01, metadata, s | 1.17, 1.06, 1.12 | 0.39, 0.41, 0.35 | 0.5 | reached |
| First build, s | 22.3, 20.7, 21.1 | 9.9, 9.6, 10.0 | DuckDB's | **missed**: 1.7-2.0 times |
| DuckDB's first build, s | | 5.2, 5.6, 5.0 | | |
| Load, s | 13.7, 9.2, 10.2 | 6.9, 6.5, 7.1 | 4 | **missed** |
| Changes/s during the changes | 38,228, 42,279, 37,481 | 59,998, 60,026, 60,006 | 59,400 | reached |
| The lowest in 10 s | | 58,763, 58,500, 57,938 | 57,000 | reached |
| Lag during the changes, p99, s | 3.7, 3.5, 3.6 | 1.4, 1.9, 1.5 | 1 | **missed** |
| The worst lag, s | 4.5, 5.2, 4.0 | 1.6, 2.1, 1.6 | 3 | reached |
| Acknowledgement, steady, p50, ms | 27, 26, 25 | 9.1, 9.6, 8.9 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 1,137, 975, 1,093 | 161, 213, 261 | 100 | **missed** |
| Point read during the changes, p99, ms | 109, 85, 92 | 82, 91, 77 | | |
| Steady CPU, cores | 16.9, 15.1, 14.5 | 8.0, 7.9, 7.6 | 6 | **missed** |
| Peak disk, GiB | 15, 16, 15 | 5.2, 5.5, 5.4 | 6 | reached |
| Peak resident memory, GiB | 5.8, 5.6, 5.6 | 5.6, 5.5, 5.6 | | |
| Migrations of over 3 s within a factor of 2 of their estimate | 5 of 6, 6 of 6, 5 of 6 | 2 of 3 in each | 9 of 10 | **missed** |
| Bounds passed | 0, 0, 0 | 0, 0, 0 | 0 | reached |

The estimate that missed is the first build's, which was three times too high. Of the steady cores, epochs take 3.3, the log 1.0 and the JIT 1.0.

| `larkspur` ([each run](results/larkspur-20M-3e0d3305-and-7f23d2c5.txt)) | `3e0d3305` | `7f23d2c5` | Target | |
|---|--:|--:|---|---|
| The 14 changes, s | 33.4, 27.1, 20.2 | 14.1, 11.7, 10.2 | | |
| First build, s | 17.8, 11.9, 11.1 | 7.1, 6.2, 6.5 | | |
| Changes/s in the worst 10 s | | 58,163, 59,325, 59,400 | 57,000 | reached |
| Lag during the changes, p99, s | 2.1, 1.8, 1.7 | 1.1, 1.0, 0.8 | 1 | **missed in one** |
| Acknowledgement, steady, p50, ms | 46, 22, 21 | 9.7, 9.4, 9.6 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 342, 193, 135 | 266, 99, 70 | 100 | **missed in one** |
| Steady CPU, cores | 18.3, 14.8, 15.3 | 7.7, 7.2, 7.6 | | |
| Peak resident memory, GiB | 3.1, 2.7, 3.0 | 4.5, 4.7, 4.5 | | |
| Peak disk, GiB | 3.8, 4.0, 4.1 | 3.1, 2.9, 2.8 | | |

Its first pair of runs had a busy host, and the second a little. The first build's estimate was four to seven times too high.

| `nexmark`, 2M rows, `--settle 10` ([each run](results/nexmark-2M-3e0d3305-and-7f23d2c5.txt)) | `3e0d3305` | `7f23d2c5` |
|---|--:|--:|
| The 4 changes, s | 11.6, 8.5, 8.8 | 3.5, 3.2, 3.7 |
| First build, s | 22.1, 17.9, 17.2 | 8.0, 7.3, 7.4 |
| Changes/s during the changes | 53,621, 56,326, 56,000 | 60,680, 60,115, 59,970 |
| Steady CPU, cores | 17.3, 14.2, 14.4 | 12.9, 12.8, 13.4 |

These are single runs on the same kind of machine, each at a somewhat earlier commit:

| | | Target | |
|---|--:|--:|---|
| `parcels`' changes at 100M rows, 8 GB a node | 61.5 s, 0.81 times DuckDB's | 0.5 | **missed** |
| `larkspur`'s changes at 100M rows | 15.5 s, 1.2 times | 1 | **missed** |
| `nexmark`'s first build at 10M rows | 53 s; DuckDB was not timed | DuckDB's | |
| `nexmark`'s worst 10 s during its changes, at 5M rows | 2,513 changes/s, probably bound by the disk | 57,000 | **missed** |
| `parcels` at 250,000 changes/s | held for 90 s, on 17.5 cores | ten minutes | not run |

The speed with state ten times the memory has not been measured.

## `07521271` and `0367c8f7` against `3e0d3305`

Five nodes and three replicas on one machine of 32 cores and 128 GiB, with 20M rows and 60,000 changes a second. `3e0d3305`
has the earlier engine. It alternated with the new one, three runs each, with new rows and no warm-up.
No change was refused, no read failed and no invariant broke; contents were not compared.

```
scripts/bench-with-peers --duckdb-only --duckdb-threads 32 --workload examples/parcels --nodes 5 --rows 20000000 --rate 60000 --settle 20 --hold 10
scripts/bench-with-peers --duckdb-only --duckdb-threads 32 --nodes 5 --rows 20000000 --rate 60000 --settle 15 --hold 10      # larkspur
```

Each commit ran its own `shunt bench`. The release's does not count a write's wait for its turn, and on `parcels` its writers were held back, so its times are kinder than at the full rate.
But the machine's host was busier in the release's runs, which flatters the gain. Each file has those waits.

| `parcels` ([each run](results/parcels-20M-3e0d3305-and-07521271.txt)) | `3e0d3305` | `07521271` | Target | |
|---|--:|--:|---|---|
| The 12 changes, s | 120.6, 121.2, 131.0 | 20.0, 16.9, 19.7 | half of DuckDB's | **missed**: 0.56-0.72 times |
| DuckDB on 32 threads, s | | 27.6, 30.0, 29.9 | | |
| Change 05, s | 12.1, 13.9, 23.0 | 5.1, 3.6, 4.1 | | |
| Change 06, s | 22.6, 24.8, 19.6 | 3.5, 2.5, 3.0 | | |
| Change 11, s | 36.5, 34.4, 37.5 | 4.3, 3.9, 4.8 | | |
| Change 01, metadata, s | 1.32, 1.05, 1.05 | 0.37, 0.36, 0.38 | 0.5 | reached |
| First build, s | 21.1, 19.7, 21.4 | 10.1, 9.4, 9.9 | DuckDB's | **missed**: 1.8 times |
| DuckDB's first build, s | | 5.6, 5.1, 5.4 | | |
| Load, s | 14.2, 10.4, 11.0 | 7.6, 6.7, 7.4 | 4 | **missed** |
| Changes/s during the changes | 34,762, 36,955, 35,694 | 60,005, 59,998, 60,003 | 59,400 | reached |
| The lowest in 10 s | | 57,825, 58,800, 57,788 | 57,000 | reached |
| Lag during the changes, p99, s | 3.6, 3.7, 3.8 | 1.8, 1.3, 1.5 | 1 | **missed** |
| The worst lag, s | 5.0, 4.1, 4.2 | 2.2, 1.5, 1.7 | 3 | reached |
| Acknowledgement, steady, p50, ms | 29, 33, 56 | 9.3, 8.9, 10.0 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 1,157, 1,164, 1,174 | 347, 161, 276 | 100 | **missed** |
| Point read during the changes, p99, ms | 110, 91, 84 | 113, 72, 85 | | |
| Steady CPU, cores | 17.1, 19.8, 18.9 | 7.7, 7.5, 8.0 | 6 | **missed** |
| Peak disk, GiB | 15, 15, 16 | 5.2, 5.2, 5.1 | 6 | reached |
| Peak resident memory, GiB | 5.6, 5.8, 5.8 | 5.6, 5.5, 5.5 | | |
| Migrations of over 3 s within a factor of 2 of their estimate | 16 of 18 | 5 of 8 | 9 of 10 | **missed** |
| Bounds passed | 0 | 0 | 0 | reached |

Changes 05, 06 and 11 take about as long as DuckDB. During them the epochs cost as much processor time as the backfills, and at this size the JIT nearly as much again.
The estimates that missed are the first builds', which were three times too high. Of the steady cores, epochs take 3.3, the log 1.1 and the JIT 0.9.

| `larkspur` ([each run](results/larkspur-20M-3e0d3305-and-0367c8f7.txt)) | `3e0d3305` | `0367c8f7` | Target | |
|---|--:|--:|---|---|
| The 14 changes, s | 31.3, 23.0, 23.7 | 11.3, 10.8, 10.8 | DuckDB's, at 100M rows | **1.5-1.6 times** here |
| DuckDB on 32 threads, s | | 7.7, 7.1, 6.6 | | |
| First build, s | 12.8, 11.3, 11.5 | 8.1, 7.1, 7.2 | | |
| Changes/s in the worst 10 s | | 59,325, 59,363, 59,288 | 57,000 | reached |
| Lag during the changes, p99, s | 2.0, 1.3, 1.7 | 0.8, 0.8, 0.8 | 1 | reached |
| Acknowledgement, steady, p50, ms | 36, 24, 24 | 11.7, 10.9, 9.7 | 8 | **missed** |
| Acknowledgement during the changes, p99, ms | 191, 126, 140 | 81, 76, 73 | 100 | reached |
| Steady CPU, cores | 16.9, 14.7, 15.9 | 8.9, 8.4, 7.8 | | |
| Peak resident memory, GiB | 2.9, 3.0, 2.8 | 4.4, 4.4, 4.4 | | |
| Peak disk, GiB | 3.7, 3.9, 3.7 | 2.6, 2.6, 2.6 | | |

DuckDB needs at most 0.2 s for eight of its changes, and an `apply` takes at least 0.3 s.

## Forty machines at `52da31d5`

Forty virtual machines of 4 cores and 16 GB in three zones, one node each (`--shards 160 --memory 12g`), with three replicas and TLS. They were 2 ms apart, behind tunnels that take
some of their cores. Their speeds differ, and the worst lost 60% of its time to neighbours. The commands are those for several machines, above: each machine loaded a fortieth, and another was the client.

| `parcels`, 3 billion rows, 100,000 changes/s, `52da31d5`, [one run](results/parcels-3B-52da31d5.txt) | | Target | |
|---|--:|--:|---|
| The 12 changes, s | 418 | 300 | **missed** |
| Changes 05, 06 and 11, s | 78, 58, 181 | 90 each | **missed in one** |
| Changes/s during them | 99,214 | 99,000 | reached |
| The lowest in 10 s | 61,250 | 95,000 | **missed** |
| Acknowledgement during them, p50 and p99, s | 0.11, 45 | | |
| Lag during them, p99 and worst, s | 4.6, 5.9 | 5 | **missed** |
| Load, rows/s | 8.5M | 15M | **missed** |
| First build, s | 350 | | |
| Peak disk of the fullest node, GB | 15.6 | | |

The totals and 985 invariants were right, and no read failed. Views' contents were not compared, and no fault was injected. The slowest machine set the pace: during the three large changes the median one was 59% busy.
Only the earlier engine has run `larkspur` there, in 39-52 s at 60,000 changes a second.

## Forty machines, before `b213ac10`
These runs are of `ef506977` and `db96b0da`.
Forty virtual machines of 4 cores and 16 GB in three zones, one node each (`--shards 160 --memory 12g`), with three replicas, TLS and 3 billion rows. They were 2 ms apart, behind tunnels that take
some of their cores, and their speeds differ severalfold and change by the minute. The commands are those for several machines, above: each machine loaded a fortieth, and another was the client.
Each column is one run. The two of `parcels` had different machines.

| 100,000 changes/s | [`parcels`](results/parcels-3B-ef506977.txt) | [With faults](results/parcels-3B-faults-ef506977.txt) | [`larkspur`](results/larkspur-3B-db96b0da.txt) | Target | |
|---|--:|--:|--:|--:|---|
| All changes, s | 309 | 491 | 36 | 300; `larkspur` 25 | **missed** |
| Changes 05, 06 and 11, s | 41, 51, 144 | 68, 73, 282 | | 90 each | **missed in 11** |
| Changes/s during them | 99,881 | 79,365 | 100,121 | 99,000 | reached without faults |
| The lowest in 10 s | 62,750 | 3,313 | 87,938 | 95,000 | **missed** |
| Acknowledgement during them, p99 and worst, s | 2.2, 5.3 | 104, 115 | 1.9, 2.5 | | |
| Lag during them, p99 and worst, s | 3.5, 5.2 | 6.9, **10.5** | 2.4, 3.0 | 5; with faults 10 | **missed** by `parcels` |
| Load, rows/s | 9.6M | 9.6M | 9.0M | 15M | **missed** |
| First build, s | 210 | 215 | 39 | | |
| Its estimate, s | 1,992 | 2,063 | 557 | within 2 times | **missed** |
| Peak disk of the fullest node, GB | 16 | 22 | | 24 were free | |

Each stage of a backfill waits for the slowest machine: in the three large changes the median one was 35-85% busy, and the busiest about 90%.
Without faults, leaders were handed over about once a minute, and no shard went back to a checkpoint. No bound was passed.
[A fourth run](results/parcels-3B-250k-db96b0da.txt) held **250,000 changes a second for ten minutes** on `parcels`, with a worst lag of 2.6 s.

| Fault | During | It added | Target |
|---|---|--:|--:|
| A voter died without closing its connections, and started again after 10 s | 05 | 27 s | 20 s |
| The coordinator was frozen for 30 s | 06 | 21 s | 20 s |
| A zone of 13 machines was cut off for good | 11 | 96% | 60% |

The clients used only nodes that stayed up. The lag of 10.5 s breaks the promise of ten. It probably came from an epoch of 7.4 s, when leaders had moved to faster machines while the zone's replicas were being copied.
Such moves now wait for the copies, which has not been run at this size.

In all four runs the totals and the invariants were right, and no read failed. `verify --sample 0.1%` was given 70-80 s after the first three. It found right the 234 views of `larkspur` and the two of `parcels` that it finished.

## Just before `f18330ba`
Five nodes and three replicas on one machine of 32 cores and 128 GiB, with 20M rows and 60,000 changes a second. Each workload ran three times, with new rows and no warm-up,
alternating with `b213ac10`. [The journal](cost-of-the-fixes.md) compares the two.
No change was refused, no read failed and no invariant broke; contents were not compared. The first run of `parcels` had a busy host.

```
./shunt bench --workload examples/parcels --nodes 5 --rows 20000000 --rate 60000
./shunt bench --workload examples/larkspur --nodes 5 --rows 20000000 --rate 60000
```

| | [`parcels` at `84b1a0e7`](results/parcels-20M-b213ac10-and-84b1a0e7.txt) | [`larkspur` at `b433d44a`](results/larkspur-20M-b213ac10-and-b433d44a.txt) | Target | |
|---|--:|--:|--:|---|
| All changes (12 and 14), s | 22.97, 21.85, 21.74 | 10.94, 10.70, 10.73 | | |
| Change 05, s | 4.93, 4.89, 4.74 | | | |
| Change 06, s | 3.23, 2.97, 2.91 | | | |
| Change 11, s | 5.97, 5.71, 5.57 | | | |
| Change 01, metadata, s | 0.38, 0.34, 0.39 | | 0.5 | reached |
| First build, s | 15.1, 10.5, 9.7 | 9.7, 9.5, 10.6 | | |
| Load, s | 9.7, 8.2, 7.3 | 8.0, 7.8, 8.9 | 4 | **missed** |
| Changes/s during the changes | 59,993, 59,999, 60,008 | 59,992, 60,048, 60,013 | 59,400 | reached |
| The lowest in 10 s | 58,388, 58,350, 58,125 | 58,725, 58,650, 58,800 | 57,000 | reached |
| Lag during the changes, p99, s | 1.58, 1.50, 1.44 | 0.85, 0.77, 0.82 | 1 | **missed** by `parcels` |
| The worst lag, s | 1.84, 1.70, 1.62 | 1.03, 0.89, 0.99 | 3 | reached |
| Acknowledgement, steady, p50, ms | 10.8, 11.2, 10.6 | 12.0, 12.3, 12.4 | 8 | **missed** |
| Acknowledgement, steady, p99, ms | 46, 51, 47 | 46, 49, 53 | | |
| Acknowledgement during the changes, p99, ms | 202, 227, 225 | 174, 181, 174 | 100 | **missed** |
| Point read during the changes, p99, ms | 82, 87, 86 | 35, 28, 31 | | |
| Steady CPU, cores | 8.2, 8.4, 8.0 | 7.9, 8.4, 8.3 | 6 | **missed** |
| Peak disk, GiB | 5.6, 5.6, 5.6 | 2.7, 2.8, 2.7 | 6 | reached |
| Peak resident memory, GiB | 5.6, 5.6, 5.6 | 4.7, 4.5, 4.4 | | |
| Migrations of over 3 s within a factor of 2 of their estimate | 7 of 9 | 3 of 3 | 9 of 10 | **missed** by `parcels` |
| Bounds passed | 0 | 0 | 0 | reached |

The estimates that missed are the first builds', which were nearly three times too high. Of the steady cores of `parcels`, epochs take 3.4, the log 1.2 and the JIT 1.0.

## Other figures of `b213ac10` and before

At 20M rows, DuckDB needed [7.7, 7.1 and 6.6 s](results/larkspur-20M-3e0d3305-and-0367c8f7.txt) on 32 threads for `larkspur`'s 14 changes, and Shunt 1.5 times that.
DuckDB needs at most 0.2 s for eight of Larkspur's changes, and an `apply` takes at least 0.3 s.

| `nexmark`, 2M rows, `--settle 10` ([each run](results/nexmark-2M-3e0d3305-and-29ef7d14.txt)) | `3e0d3305` | `29ef7d14` |
|---|--:|--:|
| The 4 changes, s | 11.8, 9.5, 11.7 | 3.9, 2.6, 2.4 |
| Steady CPU, cores | 13.5-16.0 | 9.3, 8.0, 7.7 |

Only its second pair of runs had a quiet host.

These were run on the same kind of machine at earlier commits of this engine, the first three once each:

| | | Target | |
|---|--:|--:|---|
| `parcels`' changes at 100M rows, 8 GB a node | 61.5 s, 0.81 times DuckDB's | 0.5 | **missed** |
| `larkspur`'s changes at 100M rows | 15.5 s, 1.2 times | 1 | **missed** |
| `nexmark`'s first build at 10M rows | 53 s; DuckDB was not timed | DuckDB's | |
| `nexmark`'s worst 10 s during its changes, at 5M rows | 59,139, 59,700, 60,034 changes/s | 57,000 | reached |

That last one writes 1 kB for each change and replica, and has dipped to 48,300 when the disk stalled. The speed with state ten times the memory has not been measured.

Unflushed writes were dropped only on fifteen machines with 300M rows, whose power was cut all at once in mid-migration. They were healthy after 7 s, with every acknowledged row, and the migration read 2% of its rows twice.
