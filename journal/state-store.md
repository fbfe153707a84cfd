# What keeps state on disk

**Problem.** State is larger than memory, is updated by key, and must be scanned fast for backfills.

**Measured** on 30M rows, for each CPU second ([source and details](spikes/state/RESULTS.md)):

| | Rate | Bytes a row |
|---|---|---|
| RocksDB, read-modify-write | 47-103K keys/s | 43-50 |
| RocksDB, sorted file and ingest | 1.1-1.7M rows/s | |
| RocksDB, scan and aggregate, one row a key | 2.1-2.9M rows/s | |
| The same, 1,024 rows packed by column in a value | 23-32M rows/s | 28 |
| DuckDB, one thread | 9-12M rows/s | 23 |

700 column families took 1.0-1.5 s to flush and 701 MiB of memtables; 700 prefixes in one family, 0.2-0.4 s and 34 MiB.

**Wrong guess.** JNI is not what makes read-modify-write slow; the memtable's skip list is.

**Choice.** RocksDB with key prefixes, never written through its memtable: changes gather in the heap and arrive as
sorted files. Base tables began as one row a key, and [became column blocks](column-blocks.md) once updating those had been measured.
