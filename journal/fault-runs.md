# The referee under faults: every run

All on Larkspur, with one fault for each change. Unless noted: 200,000 rows, 2,000 changes/s, and all nodes with the
referee on one machine of 8 cores. Lag is the longest that an acknowledged write took to appear.
The runs of the promise audit are in [promise-audit.md](promise-audit.md).

| Commit | Nodes | Seeds | Wrong | Short | Lag, s |
|---|--:|---|--:|--:|---|
| `19883f7` | 3 | 977530 | 0 | 0 | 4.5 |
| `19883f7` | 5 | 977567 | 0 | 0 | 4.9 |
| `19883f7`, 2M rows, 5,000/s | 3 | 977505 | 0 | 0 | 8.1 |
| A little before it, on a crowded machine of 32 cores | 3 | 757183 | 0 | 0 | 6.5 |
| `29b7a23` | 40 | 764280 | 0 | 0 | 8.5 |
| `29b7a23`, 5M rows, 15,000/s | 5 | 764157 | | | stopped: a wrong estimate had throttled the first build |
| `831065b`, 5M rows, 15,000/s | 5 | 89600 | **1** | 0 | **15.9** |
| `6915f3e`, 5M rows, 15,000/s | 5 | 89600, 89603 | **1, 1** | 0 | **10.2, 10.2** |
| `197103a`, 5M rows, 15,000/s | 5 | 89600, 89603 | **1**, 0 | 0 | **10.3**, 8.7 |
| `197103a` | 3 | 340290, 340433, 340364 | 0 | 0 | 4.7, 4.5, 4.3 |
| `197103a` | 5 | 340335, 340520, 340331 | 0 | 0 | 5.1, 5.0, 5.0 |
| `197103a` | 40 | 340516 | 0 | 0 | 7.1 |
| `5ebf90d`, on 32 cores | 40 | 906036 | 0 | 0 | 4.5 |
| `75e2c4a` | 3 | 32282, 46018, 45867 | 0 | 0 | 4.0, 4.3, 4.3 |
| `75e2c4a` | 5 | 32438, 46148, 45995 | 0 | 0 | 5.1, 5.1, 4.5 |
| `75e2c4a`, 5M rows, 15,000/s | 5 | 89600 twice, 89603 twice | 0 | 0, 0, 0, **1** | 8.9, 8.6, 7.5, 8.4 |
| `3c7f971` | 3, 5 | 687396, 687651 | 0 | 0 | 4.8, 5.2 |
| `3c7f971`, 5M rows, 15,000/s | 5 | 687497 | 0 | 0 | 7.1 |
| `f6feef2` | 3 | 245953, 245941, 245910 | 0 | 0 | 4.1, 4.0, 4.3 |
| `f6feef2` | 5 | 246076, 245933, 246137 | 0 | 0 | 4.8, 4.3, 4.1 |
| `f6feef2`, 5M rows, 15,000/s | 5 | 89600, 89603 | 0 | 0 | 7.3, 6.1 |
| `f6feef2` | 40 | 246071 | 0 | **1** (1,517/s) | 6.2 |
| `fe1132b` | 3 | 991190, 991187, 991319 | 0 | 0 | 4.3, 4.5, 4.5 |
| `fe1132b` | 5 | 991311, 991304, 991353 | 0 | 0 | 5.3, 4.4, 5.1 |
| `fe1132b` | 40 | 991277 | 0 | 0 | 5.7 |
| `fe1132b`, on 32 cores | 40 | 461233 | 0 | 0 | 4.0 |
| `fe1132b`, on 32 cores, 20M rows, 60,000/s, contents not compared | 5 | 516897 | 0 | 0 | 5.3 |

Every wrong finding was the lag, never a row; [failover-under-load.md](failover-under-load.md) has the cause and the
fixes. One more batch was stopped within a minute, because it had been started from a stale jar.

The logs of the run at `3c7f971` showed a generation being started on a node that had just been killed, which cost 3 s: its
probe was still waiting for a connection. A broken connection now counts as a lost node at once.

## On separate machines

- **Power cuts**, which drop unflushed writes: five machines under `scripts/audit remote`, with cuts of one machine and
  of all five, and a one-way partition. Seed 1 had 15,149 acknowledged writes and seed 2 (`197103a`) had 24,368, with no
  violation. A cut closes no connection, so after a cut of all five the clients waited out their 100 s timeout. In seed 1
  the later faults fell into that wait and met no writes; seed 2 was spaced so that each met some.
- **40 nodes on 5 machines**, 10M rows at 5,000 changes/s. The coordinator's machine was destroyed as change 04 was filling.
  The change was live after 7.5 s, the worst lag was 4.0 s, and 846 tables equalled PostgreSQL's. Replicas and the voter
  were made again after 60 s. The referee had not been told of a fault, so it called one lost read and a 3.0 s pause in
  writes short.
- **Power cuts again**, at `fe1132b`, with large COPYs, rebuilds, holds and backups in the load: two cuts of one machine and two
  of all five (`scripts/audit remote --seed 41`). 32,356 writes and 452 COPYs were acknowledged, and 29,157 answers compared,
  with no violation. No node was named as spared, so the 10 s were not judged.
- **3 billion rows on 40 machines**: see [benchmarks.md](../docs/benchmarks.md).

## 5 January 2027: with the bulk build

Each was run once, on 5 nodes at 2,000 changes/s, three at a time on a shared machine of 32 cores whose load average was
between 30 and 160. So the times say little about speed.

| `scripts/referee` | Commit | Seed | Wrong | Short | Lag, s | Tables compared |
|---|---|--:|--:|--:|--:|--:|
| `examples/parcels --faults` | `ac29bdc9` | 608804 | 0 | 0 | 5.4 | 501 |
| `examples/larkspur --faults` | `ac29bdc9` | 614750 | 0 | 0 | 8.7 | 1,070 |
| `examples/parcels --rows 5000000 --checks 0` | `ac29bdc9` | 597857 | 0 | 0 | 2.4 | 81 |
| `examples/parcels` | `ac29bdc9` | 891690 | 0 | 0 | 2.5 | 509 |
| `examples/larkspur` | `ac29bdc9` | 261756 | 0 | 0 | 1.8 | 1,078 |

The run of 5M rows compared every table and view at the end, and no read during a change.

## 8 January 2027: with the conversion, and replicas that stay at home

Each was run once at `573ff2f9` with `--faults`, on 5 nodes and seven cores, at 200,000 rows and 2,000 changes/s.

| Workload | Seed | Wrong | Short | Lag, s | Tables compared |
|---|--:|--:|--:|--:|--:|
| `parcels` | 344998 | 0 | 0 | 4.4 | 517 |
| `larkspur` | 329999 | 0 | 0 | 5.7 | 1,077 |

`DebeziumCrashIT` failed once in seven runs at a load of 65: its totals were right, but 45 s after the last kill it lacked 408 of 2,732 transfers. The cause is not known.
It then passed nine runs of eight kills each at a load of about 30. A connector that [drops changes as it resumes](bugs/debezium-drops-changes-as-it-resumes.md) would stop the source, and so fail that test too.

## At `1779c55a`
Three runs side by side, on eight cores each.

| Workload | Seed | Wrong | Short | Lag, s |
|---|--:|--:|--:|--:|
| `larkspur` | 681487 | 0 | 0 | 3.3 |
| `larkspur` | 681488 | 0 | 0 | 4.1 |
| `parcels` | 681487 | 0 | 0 | 3.9 |
