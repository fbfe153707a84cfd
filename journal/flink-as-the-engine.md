# Why the incremental operators are our own

**Problem.** An incremental SQL engine is much work, and Flink has one.

**Tried.** All 240 Larkspur views on Flink 2.3.0 with RocksDB, on 8 cores ([source and details](spikes/peers/RESULTS.md)).
They translated, and the total row count equalled DuckDB's at 5M rows.

| | |
|---|---|
| Plan and start | 46 s and 28 s |
| Load | 20,000 rows/s, with 9,600 threads and 31 GB; the last checkpoint ran out of file handles |
| Stop and restore, unchanged | 35 s without ingest |
| Restore after a pure refactor (change 01) | refused; if forced, 258 of 312 operators lose their state |
| Restore after adding two aggregates (change 04) | fails on an incompatible serializer |

For scale, recomputing the 14 changes' naive walks at 20M rows with no ingest takes PostgreSQL 121 s and DuckDB 8.8 s.

**Choice.** Our own operators. Flink ties state to a physical plan, and keeping state across a change is what Shunt is for.
