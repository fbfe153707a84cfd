# Joins on a range, and to the latest row

**Problem.** A join paired all rows of a key, and then tested its inequalities. "The latest rate at that day" paired 300,000 invoices with 700 rates, and stored all earlier ones in a ranking: 106M rows.
Each write to a join on periods of validity read the key's whole history.

**Roofline.** One seek for a write, and one pass over both sides for a build.

| Design | Why not |
|---|---|
| Sort by the start, and scan back | The periods that hold a point may start anywhere before it. Only disjoint ones could stop at the first |
| Put both sides into one window, and carry the last rate forward | Serves only the latest row, and keeps the facts in a window's pages |
| Join on cells of doubling widths, with the operators that there are | Spreads a key over the shards, but stores each fact once for each width in use |
| A relational interval tree | About 40 probes for a point |
| **Sort by the class of the length, and then by the start** | Chosen. A seek for each class that a key has, and under twice the rows that match |

None of the others was built.

**Design.** Both indexes get one more key column, a *span* (`Spans`). A point is a span of no length, so points in ranges, bands and overlaps are one case. The join's condition gains `SPANS_MEET`, which its own inequalities imply.
The operator finds that conjunct, reads only what can pass it (`SpanLookup`), and pairs rows by binary search (`SpanPairs`). Everything else is the ordinary join, of any kind, and no record changed but for two functions.
Keys are first looked up together, for 128 rows each, so that a join by many small keys makes no seek.

The latest row is a range too: a window gives each rate the day of the next (`LatestRows`). The ranking or `MAX` above stays, and gets one row where it got hundreds. So ties and further sort keys need no argument.

**Each gain by itself.** Rows that an epoch of one write reads and writes, by `GroupWorkTest`, with a period for every ten facts. They are mostly the 128 that are looked up, of each run.

| Facts of one key | Before: 10 | 10,000 | After: 10 | 10,000 | 1,000,000 |
|---|--:|--:|--:|--:|--:|
| `BETWEEN` | 27 | 6,569 | 27 | 516 | 751 |
| A band, whose bounds can overflow | 34 | 9,847 | 29 | 521 | 756 |
| `NOT EXISTS` in a range | 11 | 3,643 | 11 | 356 | 576 |
| `LATERAL ... LIMIT 1` | 31 | 42,722 | 33 | 285 | 459 |
| `day = (SELECT max(day) ...)` | 74 | 43,848 | 75 | 343 | 517 |

One node of a busy machine, 300,000 invoices in three currencies with 700 rates each, once each, against `c1ad8fcb`. The answers were equal.

| | `apply`, s | Rows written | µs a write |
|---|--:|--:|--:|
| The latest rate | 28.5 to 3.9 | 106M to 1.5M | 89 to 20 |
| Periods of validity | 2.2 to 1.2 | 0.33M, as before | 14 to 2 |

`RandomTimeJoinsTest` equalled PostgreSQL on 1,002 new seeds, through edits, failovers of backfills and an upgrade.

**What it costs.** The planner knows no sizes, so joins by small keys get spans too. `BackfillBenchmark` on `mobile-usage` at 1M rows took 25.5 processor seconds for all changes without them, and 24.7 with, which is noise.
An index with spans is not shared with other joins by that key, has no filter of the join's key, and is built again when its bound is edited: change 05 there writes 13% more rows.
A key still lies on one shard. The latest rate takes five stores of the facts' size, since the subquery is asked for distinct values and joined back.

**Wrong guesses.**
- That the join was the only product. `at + INTERVAL '1 day'` can overflow, and its check joined both sides without the range. It now joins only each side's failing rows (`FailingSides`), whose index is empty.
  The rehearsal then drew rows to pass that index's filter, made the view fail, and compared nothing.
- That a live join without spans marks a view of an earlier release. A check may have one, so the next edit lost its spans. The random test found it, by asserting that they are there.
- That the estimate would follow. A sample has no window's results, and a narrow range matches none of its pairs, so all below seemed empty. `RangeSample` compares the spans of both samples.

**Next.** Copy a small side's spans to every shard, as lookups do. Then the facts stay where they are, and the latest rate needs no store of their size.
