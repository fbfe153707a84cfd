# Backfills use our own batch operators, and not an embedded DuckDB

**Problem.** A backfill is a batch query whose result happens to be state, and DuckDB recomputes `parcels` far faster than we did at
`165e749`. Embedding it would spare us a merge join, a sort, an aggregation and their kernels.

**Built.** Ours is `engine.{scan,build,segment}`. DuckDB's side is [a spike](spikes/duckdb-stage) (DuckDB 2.0 by JDBC, on one thread,
with Arrow both ways). It never ran in a node. Both begin with packed column blocks and end with sorted, packed blocks. The two
stages are shaped like those of `parcels`, on drawn rows without NULLs:

- **Index:** parcels joined to orders, 31 columns, sorted by the next join's key.
- **Charges:** the same join, the price formulas of `parcel_prices`, and four aggregates for each order. Both sides' sums agree to the cent.

CPU seconds without the JIT compiler's, warm, as the range of three runs side by side, at `22df282` or just before. The machine was shared,
at a load of 70 to 95 on 32 cores. One shard of thirty holds 80,000 parcels at 20M rows.

| Stage | Parcels | Ours | DuckDB, in one statement | DuckDB in steps: moving in | computing | moving out |
|---|--:|--:|--:|--:|--:|--:|
| Index | 80,000 | 0.15-0.19 | 0.17-0.21 | 0.05-0.06 | 0.07-0.10 | 0.09-0.11 |
| Index | 2M | **4.8-5.3** | 5.8-6.3 | 1.5 | 2.6-3.0 | 2.4-2.5 |
| Charges | 80,000 | 0.06-0.08 | 0.09-0.11 | 0.03 | 0.05-0.08 | 0.01 |
| Charges | 2M | **1.1-1.3** | 2.2-2.4 | 0.4-0.5 | 1.5-1.7 | 0.05-0.08 |

Each side is spared something. Ours includes reading RocksDB, packing and unpacking a shuffle, and storing the result, all of which
DuckDB's would need too. But ours merges two inputs that are already in the join's order, and the index of parcels that gives
that order took another 3.3 s at 2M rows, cold. Live writes need that index whichever way state is built.

**Wrong guess.** We expected DuckDB to compute several times faster, and the question to be whether moving the data ate the gain. For the
wide index it does: DuckDB computes in a little over half of our time, and moving takes more than computing. For the aggregation DuckDB's
computing alone took longer than all of ours. We did not profile that; it has to hash what we only merge.

**Meaning.** Live writes would still go through our evaluator, and a row is retracted by computing it again. So the two must agree on
every digit, or a row stays in a view for good. [They do not](spikes/duckdb-stage/meaning-results.txt):

| | PostgreSQL's meaning, which is ours | DuckDB |
|---|---|---|
| `1.00 / 3`, and `avg` of decimals | A NUMERIC with 20 decimals | A double |
| `1.23456::NUMERIC` | 1.23456 | 1.235 |
| 1.0 and 1.00 in one column, or as branches of a `CASE` | Each keeps its scale | One scale for all |
| A product of over 38 digits, or of three large `NUMERIC(9,2)` | Exact | An error |
| `round(2.5::float8)` | 2 | 3 |
| A row on which a formula fails | Goes into a check, and the backfill goes on | Ends the statement. `TRY` gives NULL, and loses which error it was |

Each can be worked round, by casts or by sending such expressions back to our evaluator. But that is a second translation of every
function, and the worst cases would cross the border twice.

**Memory.** A join of 2M rows of 30 columns, sorted, failed under a `memory_limit` of 16 and 64 MB, and finished with 256 MB. That would be
a third native budget beside RocksDB's and the buffers, for each stage that runs at once. Ours works in steps on the heap.

**Choice.** Our own operators. They were no slower on either stage, and there is one meaning of SQL. DuckDB's lead on whole graphs is
therefore not in these operators: it builds no indexes, exchanges nothing, keeps no replicas and takes no writes.
