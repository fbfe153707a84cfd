# What a graph paid for that is laid out as a dbt project

[`workspaces`](spikes/workspaces/README.md) was written before any plan of it was seen: staging, a wide union, sessions with an `md5` key, wide facts, and marts. All below was tuned for it.
[`streaming`](spikes/streaming/README.md) was written afterwards, and nothing was tuned for that. Both equalled PostgreSQL at 60,000 rows.

## Where its changes went
`BackfillBenchmark` at 1M rows, which are 0.9M events, on 10 shards of a cold JVM. Rows are in millions. Seconds are processor time on a busy machine, and vary by a fifth. *Least* is reasoned from the definitions.

| Change | Written | Least | Seconds | What it did beyond that |
|---|--:|--:|--:|---|
| 01 distinct pages | 0.5 | 0.1 | 1.0 | Stored each event's page, though sessions are short |
| 02 carry a column | 2.1 | 1.2 | 2.9 | Widened an index of all events too |
| 03 no heartbeats | 3.1 | 0.8 | 8.7 | Built that index and two levels of distinct values anew. Parsed all JSON for each check |
| 05 funnel, transitions | 1.1 | 0.2 | 2.0 | A window by the hash stores the rows again |
| 06 shorter sessions | 4.2 | 0.9 | 6.1 | All of the above. On a cluster it also [failed its rehearsal](bugs/hashes-in-a-stack.md) |
| 07 no staff | 1.8 | 0.3 | 4.6 | A second index of all events, to look up their users |

## What was mended
| Mechanism | By itself |
|---|---|
| **A stack looks up the key of its partitions** (`SnowflakeRoot`). Sessionized events were copied with all their columns into an index on the same shard, only to be joined to their users | 0.9M to 1.0M rows fewer in 02, 03, 06 and 07, and in the first build |
| **Sessions that have a hash among their keys** count distinct values on the stack (`ShortRuns`), if the other keys decide the session | 0.4M rows fewer in 01, and 1.1M in 03 and 06 |
| **Readers with one filter share a batch** (`Batch.where`), and so what is computed of it. **A patched check tests its formula last.** **A key of short parts needs no check** (`Risks`). **A text is made once for a run of equal neighbours** (`OncePerRun`) | Only measured together: 03 read 5.1M rows for 7.1M, and allocated 4.1 GB for 7.4. 07 read 4.6M for 6.7M, and allocated 2.5 GB for 3.9 |
| **A replaced column is written beside the old one** (`WidenRows`), where a new formula changes too many rows for a fork. A store that a union feeds can then still be patched | A `regexp_replace` on every page's path, at 0.5M rows: the store took 1.3 s for 2.5, and the change 2.9 for 4.0 |
| Kernels for `trim`, `replace` and casts of texts. A check no longer parses a document again for a member that it lacks | `KernelBenchmark`, ns a row in two runs on busy cores: 158 and 197 for 281 and 336; a cast 66 and 82 for 141 and 127; that check 850 for 1,670 |

The first two, and the rehearsal, on five nodes and 32 quiet cores, at 10M rows and 20,000 changes a second, with 3 s to settle. The commits ran in turn.

| Seconds | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | All | Backfills' core-seconds | Peak disk, GB | Rate |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `6be83407` | 1.5 | 3.4 | 8.6 | 1.2 | 1.8 | 9.8 | 3.4 | 1.2 | 30.9 | 230 | 12 | Not held |
| | 1.5 | 3.3 | 7.2 | 1.3 | 2.5 | 10.3 | 4.2 | 1.3 | 31.5 | 236 | 13 | Not held |
| With them | 1.4 | 2.7 | 6.1 | 1.0 | 2.4 | 4.2 | 3.2 | 1.3 | 22.2 | 177 | 8.2 | Held |
| | 1.3 | 2.6 | 5.2 | 0.8 | 2.3 | 4.0 | 3.1 | 1.3 | 20.7 | 174 | 8.2 | Held |
| | 1.2 | 2.6 | 5.4 | 1.1 | 1.9 | 4.0 | 3.4 | 1.6 | 21.1 | 181 | 8.0 | Held |

The earlier commit's third run was cut off at 110 s, on an overloaded host. Steady cores were 14 to 16 for both, with the compiler still at work.
DuckDB did not run there. With all of the above, on four busy cores, at 1M rows and one cold node, the changes took 37.7 s against its 24.2, and the rate was not held.

## What it costs
- A read or a backfill of the joined events computes their windows, where the index had the results. Change 08 took 8 to 11 core-seconds for 8. Reads were not timed.
- Only lookups by just the stack's partition go so. A changed row then touches all of its partition's rows either way, so there is no new worst case. An index that is live stays, and so does one of each session's first rows.
- A replaced column stays stored, and is computed at each write, until the store is next built. At most a tenth of the columns may be such.
- A view of 0.6 whose normal form has changed keeps its state, until an edit reaches it. Then those aggregates are filled once more.

## Wrong guesses
- **That the engine could read a ranking wherever it reads an index.** It could, but for one range: a prefix, with an end in a later partition. `RankedRows` then gave that partition's start too. No earlier reader asked for such a range.
  `RandomStackLookupsTest` showed it in 3 of 60 seeds, and 111 new ones passed afterwards.
- That any filter on a window's result picks few rows, and is better off in an index. `session_id IS NOT NULL`, which every join on it implies, picks all.

## What stands in the way
- **A window or a group by the hash alone** stores or shuffles its rows again: most of 05, and a third of 06. Two sessions may have one hash, so it cannot stand for its parts.
- **The profile is flat.** Of the changes, reading and merging runs is 14%, formulas 12%, the shuffle 12%, sorts 11% and the windows themselves 7%. `mobile-usage` is alike, and none of the above changed its rows.
- **Backfills got 12 or 13 of the 32 cores,** over 41 to 47 stages.
- **The stack takes about half of the epochs' time** in `SteadyBenchmark`, mostly for its few large partitions. A write to one computes a dozen calls over several pages, before and after, and again with more context if a frame reaches too far.
- We tried 19 further edits, at 0.5M rows. Fourteen took under 3 µs for each event. The dearest, at 20, reverses the order of a deduplication: few rows differ, but all below it is built anew.
  Views that read no window also read the deduplicated rows, and parse them again, though the stack has the results.
