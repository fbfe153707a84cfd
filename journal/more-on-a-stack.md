# Row numbers, reversed windows and keys of sessions on a stack

This builds on [windows that share one store](window-stacks.md).

**Problem.** We wrote two throw-away graphs of clicks, with 30 edits in the idioms of analysts, and compared each edit's processor time with that of DuckDB on one thread.
The largest gaps had one cause. These idioms stayed off the stack that had their rows, so each stored all of those once more, and was built again after each new threshold:

| Idiom | On the stack it is |
|---|---|
| `ROW_NUMBER()` by user or by session | A running count |
| The first row of a session, also as `(array_agg(url ORDER BY at))[1]` | A count over the few rows before, so that a write renumbers only those |
| Any window in just the reverse order, as for the last page | The mirrored frame, with `FIRST` and `LAST` exchanged. Its ties are broken in reverse too |
| `PARTITION BY user_id \|\| '-' \|\| session_no` | Its two parts, which can be read back from it |
| `min(at) OVER (PARTITION BY user_id, session_no)` | A frame of the whole session. It was a join of the rows to their own groups |

**Roofline.** None of them needs a row that is not stored. So a view that only shows them is metadata, and one that groups them is one scan.

Only the planner changed. `WindowLayer` takes the first four, and `SessionTotals` the last.

| Not taken | Why |
|---|---|
| `md5(...)` of a session's key, as if it were its parts | Two sessions may have one hash. Its `min` and `max` do go by short sessions, since those are right for any finer groups |
| The first rows of whole partitions | A store of their own finds them without reading the rest |
| `RANK`, `DENSE_RANK`, `string_agg`, `avg` over a whole session | Not built |

**Each gain by itself.** One edit of the second graph at a time. These graphs led to the design, so they say nothing of one that we have not seen.

| Edit | Stores of all the events, before | After |
|---|--:|--:|
| Numbers from both ends of a session, and a `LEAD` | 4 | 0: metadata |
| Landing pages, by `ROW_NUMBER() = 1` | 1 | 0: metadata |
| First and last page, by a text key | 2 | 0 |
| The sessions' `min`, `max` and distinct pages, by a text key: rows written for each event | 2.1 | 0.27 |

With a hash for the key, the sessions' extremes fell from 1.1 rows for each event to 0.27. Their distinct pages still take a row for each.

The groups behind a `DISTINCT` with a `FILTER` no longer have the rows that it turns away (`SparseLevel`). Short sessions had each left one there: a new threshold in `mobile-usage` wrote 66,000 rows in place of 75,000, by `RowCountsTest`, and change 01 half as many as before.

**What it costs.** A scan of such a view computes the calls below it, and reads all the rows where a ranking with a limit would skip those of a large partition. One node of a busy machine, 500,000 rows, the best of 15 reads in ms, once for each commit:

| | `e53ae9ef` | Now |
|---|--:|--:|
| One user's numbered rows; landing pages; starts of sessions | 4.3; 6.7; 21 | 7.5; 9.0; 3.5 |
| The landing pages of a user with 100,000 rows | 22 | 32 |
| All of the three views | 75; 51; 196 | 71; 73; 200 |
| The node's folder, MB | 23 | 12 |

The first rows of whole partitions are read from the stack while another view numbers all the rows there. If that goes, they get a store of their own at their next edit.

**Wrong guesses.**
- That a live ranking of the same outline means "keep the store". That held for windows, which have a store of their own only from an earlier release. But a `ROW_NUMBER` over fewer rows has the same outline,
  and adding one made an unedited view leave its stack: four stores were built.
- That stored groups of the same sessions must be those of the view itself. A second view that only added them up made the first store all its values at its next edit.
- That a session's text could cut the partitions as it is. Making it again for each call took 13% of the time of an append.

**Tests.** 1,000 new seeds ran against PostgreSQL, through edits, failovers of backfills and an upgrade: 250 of `RandomSessionsTest`, 350 of `RandomGroupedJoinsTest`, 150 of `RandomStacksTest` and 250 of `RandomTimeJoinsTest`.
None gave a wrong row, and one failed its rehearsal. A patch had put a `LAG` of texts into the column of a `LEAD` of numbers, as both are records, and the old readers then subtracted from a text.
A record now keeps its column only if its formula is the same. So a ranking that carries one is built anew where it might have been computed into a fork.

## What stands in the way
`mobile-usage` at 10M rows on five nodes and 32 quiet cores, three runs each in turn, with 6 s to settle. The candidate has [groups before lookups](groups-before-lookups.md), the first four idioms and the new kernels.

| Seconds | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | All, each run | First build |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `8a8986e5`, median | 1.38 | 0.68 | 1.82 | 4.28 | 1.97 | 2.21 | 1.56 | 3.23 | 19.2, 17.0, 16.0 | 10.8 |
| `e0a7f4fe` | 1.45 | 0.68 | 1.74 | 4.60 | 1.75 | 2.15 | 1.46 | 1.43 | 15.4, 15.7, 14.8 | 10.5 |
| Its backfills' core-seconds | | | 11 | 34 | 9 | 15 | | 14 | | |
| Those over 32 cores | | | 0.3 | 1.1 | 0.3 | 0.5 | | 0.4 | | |
| DuckDB, from the earlier runs | 1.36 | 0.06 | 0.78 | 5.10 | 0.39 | 2.08 | 0.26 | 0.31 | 10.4 | 3.2 |

**That is 1.5 times DuckDB's time, so the aim of 1 is missed.** Only 08 moved beyond the noise. The work is now a quarter of the wait. The rest is about 0.3 s for the command, up to 0.4 s to plan and estimate,
and chains of up to seven stages. The later ones have under 3 core-seconds each, and take 0.05 to 0.5 s. In 04 and 06 three of them only bring 3,000 cells to the sessions: demand, copy and lookup.

An append to one of many partitions of some thousands of rows stays dear. Its profile is flat: a third reads the same few pages, and the rest computes all calls over them before and after, since a short session's extremes look 32 rows ahead.
