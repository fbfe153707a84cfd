# Percentiles and ordered aggregates that do not read their group

**Problem.** A percentile was a window with its result on the first row, so each epoch read every touched group twice. That cost 330 µs a write on `rivers`,
and made every later change of that graph 2 to 4 times slower. With 3M rows in a group, one row took 0.95 s to show in any view. `mode`, `string_agg` and `array_agg` took the same path.

**Roofline.** A `MAX` in the same place costs 1 µs: one row sorted into a trace, and a probe for each touched group. An exact percentile needs at least that.

| Design | Result |
|---|---|
| Keep the window, and the 64 values around its result on the heap | 8 µs, in a prototype. One fraction, discrete only, and lost in a crash |
| Keep the window, and find the result from a stored position | 190 µs: the ranking's pages were still revised. That code was lost |
| Counts by prefixes of the value, as further totals | Not built. It needs no derived state, but writes a row for each level, and depends on how values are spread |
| Counted pages of values | Not built. Finding a place adds up all pages before it, which still grows with the group |
| **An accumulator, with an anchor for each large group** | 5 µs on `rivers` |

**Design.** A `PERCENTILE` keeps values and their counts, as a `MAX` does. So backfills, forks, patches and roll-ups needed nothing new. A group of over 32 distinct values also has a row in a second trace:
its result, its size, a value about 12 places before the result, and how many lie before that. A write adjusts the two counts by its own rows, and scans on from the anchor. Traces are read only
forwards, which is why the anchor lies early. If the result has moved behind it, `Trace.keyOfLast` steps back, four times as far each time. Smaller groups are read whole, and have no second row.
The counts are plain sums of weights, so they stay exact while a patch makes some negative.

The binder still writes a window, which ad hoc queries, `verify` and the rehearsal evaluate. Only the planner takes it out, in `OrderStatistics`. The two share the arithmetic of places, which the tests compare with PostgreSQL's.

The others needed no new store. A `mode` is the first row of a ranking of the values' counts. `(array_agg(...))[1]` is the first row of a ranking. An array of distinct values is gathered from groups by the value.

**Each gain by itself.** Rows that an epoch of one write reads and writes, by `GroupWorkTest`, with the planner at feature level 5 and 6:

| | Before: 10 rows | 10,000 | After: 10 | 10,000 | 1,000,000 |
|---|--:|--:|--:|--:|--:|
| `percentile_disc` | 24 | 15,378 | 43 | 38 | 37 |
| Two percentiles | 47 | 25,922 | 76 | 62 | 57 |
| `mode` | 19 | 15,369 | 11 | 18 | 25 |
| Two of `(array_agg(...))[1]` | 46 | 30,984 | 15 | 27 | 40 |
| `string_agg(DISTINCT ...)` of five values | 17 | 14,316 | 14 | 15 | 15 |
| `MIN` and `MAX`, unchanged | 19 | 32 | 19 | 32 | 47 |

`shunt bench` on `rivers`, with 4M rows, 20,000 changes a second and three nodes, on a quiet machine of 32 cores. The commit `688bff04` and its parent ran in turn, three times each:

| | Before | After |
|---|--:|--:|
| Change 03, which adds the median, s | 2.60, 1.71, 1.72 | 0.82, 0.93, 0.87 |
| Change 04, which does not touch it | 1.27, 1.16, 0.91 | 0.73, 0.71, 0.69 |
| Change 05, likewise | 0.98, 1.05, 1.03 | 0.71, 0.74, 0.95 |
| p99 of the lag during the changes, ms | 1,246; 1,243; 1,560 | 822; 961; 928 |
| Changes a second, lowest in 10 s | 19,713; 19,875; 19,888 | 19,950; 19,950; 19,625 |
| Processor seconds of a whole run | 602, 503, 495 | 406, 395, 390 |

With so many cores, and only a few seconds of the median, the rate held either way.

On one node of a busy machine, once each: a p95 in three groups of 120,000 rows fell from 284 µs a write to 1, and its build from 5.3 MB to 2.2. With 3M rows in a group, a row shows in 0.04 s.

`RandomStatisticsTest` equalled PostgreSQL on 1,002 new seeds, through edits, failovers of backfills and an upgrade.

Later, nine of that test's queries ran with ten million rows in the group. We did not trace why the last column is higher.

| Rows of a write | 10 | 10,000 | 10,000,000 |
|---|--:|--:|--:|
| `sum`, `avg`, `stddev` and `count(DISTINCT)` | 19 | 22 | 23 |
| `MIN` and `MAX` | 19 | 32 | 145 |
| `percentile_disc` | 43 | 38 | 71 |
| `mode` | 11 | 18 | 1,187 |
| `string_agg(DISTINCT ...)` | 14 | 15 | 14 |
| Two of `(array_agg(...))[1]` | 15 | 27 | 136 |
| `DISTINCT ON` | 7 | 13 | 68 |
| The last row of each run of a stack | 13 | 251 | 357 |
| A join on a range | 27 | 516 | 1,459 |

**What it costs.** A small group is read three times in an epoch: to see whether it has grown, and for its old and its new result. Each fraction has its own trace. One trace for all fractions of a value would save that, but an
accumulator is what has inputs, an identity and a backfill, and then adding a fraction would change the others. An accumulator that is added to live groups gets its anchors in the epoch that attaches it, which reads its values up to three times.

**What still grows with the group,** at 1,000 and 5,000 rows, and not measured further:

| | Rows of a write | Why |
|---|--:|---|
| `string_agg`, `array_agg`, `jsonb_agg` | 1,800; 7,900 | The result is as long. `plan` warns |
| `EXISTS` with one inequality | 381; 1,880 | `plan` warns. A test against the key's `MAX` would still read the other side whenever that moves |
| A running sum or `row_number()` that a store reads, written at random places | 2,721; 14,789 and 474; 2,931 | So many results change |
| `sum() OVER (PARTITION BY ...)`, `percent_rank()`, `ntile()`; a comparison with the group's mean | 3,051; 15,051 for the first | All results change, or all are tested. `ntile` and the comparison read far more than they change. `plan` warns |

`LAG`, `FIRST_VALUE`, bounded frames, a running `MAX`, the first rows of a ranking, and semi joins by a key stayed under 220 rows.

**Wrong guess:** that the rehearsal needed nothing. A percentile may be either of 0 and -0. The rehearsal looks for such choices by shuffling its input, which a second window below had sorted again. `Definitions.ties` now asks for them.
