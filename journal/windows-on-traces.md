# Rankings and windows compute their results when they are read

This replaces [pages that held the results](ordered-windows.md).

## The problem
A window kept its results beside its rows, so a backfill could not be attached: it went through the epochs as changes. A change early in a
running sum rewrote every later row. A rank without a limit counted its partition from the start at each change. On traces a scan only goes
forwards, as before, but the state before an epoch is now free to keep.

## Options
Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A trace of rows with their results | A backfill writes everything twice. An append under `LEAD` writes three rows. It needs reverse scans, and a frame to the partition's end needs a second pass that spills |
| Only the rows; compute each touched partition | An append to a million rows reads a million |
| A tree of page totals | A lookup and a write at each level for every change, though the results that move must be visited anyway |
| One level of totals, all read at each change | The square root of the partition, for each change |
| **Only the rows, and for large partitions a list of pages with running results** | |

A change is the results after it, less those before it. Both are computed over one merged slice with two weights for each row, and a read is the same
with no rows before. Partitions of up to 64 rows are looked up and computed many at a time. A ranking with a limit reads only that far.
A larger partition gets pages of 32 rows or more, each with the fold of its rows, of all before it, and of all after it. A change revises its page, and carries
the folds outward until they stay the same. Page starts are stored descending, so a forward seek finds the page of a row. Pages only save work: a backfill
makes one for each 1,024 rows, and a change cuts the page that it meets. They also let a scan start anywhere in a partition, so several cores share a large one.

## Measured
`RankingBenchmark`: one shard, a million rows of four columns in files, 100 appends an epoch. CPU time, one run, on a machine with a load of 30 to 50 on 32 cores.

| Store | Rows of a partition | Attach, ns a row | Scan, ns a row | An append, µs | Rows read for it |
|---|--:|--:|--:|--:|--:|
| Latest row | 3; 10,000 | 0 | 83; 27 | 3.2; 3.8 | 3; 17 |
| Top 10 | 30; 10,000 | 0 | 68; 34 | 4.3; 5.0 | 15; 39 |
| `ROW_NUMBER` | 3; 30; 10,000 | 14-25 | 75-107 | 2.3; 8.3; 41 | 4; 31; 91 |
| `LAG` | 3; 30; 10,000 | 7-19 | 90-246 | 2.6; 7.1; 45 | 4; 31; 111 |
| Running sum | 3; 30; 10,000 | 8-22 | 90-119 | 2.1; 8.0; 48 | 4; 31; 111 |

For small partitions the trace's lookup is about two thirds of the time, so the operator is within 1.5 times of that floor. A large partition is ten
times above it, as it opens its scans one by one. Taking the last page from the batched lookup, and keeping the rows that were read to sum a page up, took
`LAG` from 111 rows to 76, and from 45 µs to 36. Batching those scans across partitions is the next step.

## Wrong guesses
- **Context pages on demand gave a wrong row** in 1 of 600 seeds. A page whose only change was to a row of negative weight showed no changed row, so it asked for
  no context. The rows before it then counted as done, though their frames reached a later change. A slice now needs a shown row on either side.
- **I expected the boxed results to matter.** A window gives one record for each row. In an update that is a tenth of the time. It is more in a scan.

## What it costs
- Every read computes its results, at about 100 ns a row.
- A median, a mode or an ordered aggregate reads its whole partition twice for each epoch that changes it, where it read it once.
- One frame, with its peers, must fit in memory. So must a partition's revised pages, which are not charged to the pool.
