# Fewer passes in a migration

## The problem
By `BackfillBenchmark`'s core-seconds, large changes should have taken a quarter of the time that they did. So one run of each of three workloads counted every thread's
processor time, on 32 cores with five nodes and 60,000 changes a second. The host was busy, and a profiler was on.

| | Seconds | Core-seconds: backfills | Epochs | The JIT compiler | Replicas | Idle |
|---|--:|--:|--:|--:|--:|--:|
| `parcels`, 60M rows: first build | 22.5 | 333 | 6 | 138 | 54 | 76 |
| Change 05 | 11.4, with a stall of the disk | 65 | 62 | 35 | 12 | 58 |
| Change 06 | 8.0 | 65 | 73 | 25 | 12 | 26 |
| Change 11 | 11.2 | 116 | 92 | 15 | 14 | 41 |
| `subscriptions`, 20M rows: change 06 | 21.4 | 129 | 239 | 29 | 41 | 126 |
| `nexmark`, 6M rows: first build | 14.7 | 153 | 4 | 100 | 34 | 110 |

The machine is nearly full, and backfills get only 6-10 cores of it during a change. Their profile is flat. But a list of each change's scans showed work that need not be done:

- The first build of `parcels` read the parcels with six to ten lookups six times, and changes 06 and 11 two and four times. The planner unites fills only if the same
  stores lie above them, and knows nothing of accumulators or of held inputs.
- A fork stood still from the migration's start. So its backfill derived all writes since then through all its lookups, or scanned its source twice if they were many.
- In `subscriptions`, three quarters of the epochs' time went into rankings and windows, most of it into one `LAG`.
