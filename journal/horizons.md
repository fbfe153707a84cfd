# A view of the last days has a constant horizon, which a migration moves

**Problem.** A comparison with the time [joins rows to their minute](the-clock.md), so its index held every row ever. In a new user's trial (model-run), "the last 14 days" took 82 MB beside a table of 89 MB.

**Limit.** The rows of the window, since each must be retracted when it leaves: 14 of 180 days is 7.8%.

**Options.** Only the last was built.
- *Merges drop old keys of the index,* as Feldera and RisingWave do behind a watermark. The store would no longer be the sum of its inputs. Every rule that keeps, forks or patches it relies on that:
  an edit from 14 days to 30 would reuse an index that lacks 16 of them. And the time here can go back.
- *A lookup of "is this day past?" before the index.* It is right at any time, and needs no migration. But a day ends in one epoch, which would scan the table and retract a whole day of rows.
- *A constant filter, moved by a migration.* `at > now() - INTERVAL '14 days'` implies `at > '2026-12-26'` for as long as the time stays above a floor. No operator and no rule is new, the work
  is elastic and can be cancelled, and the rehearsal checks it against the written SQL.

**The floor** is in the definition of the clock's table. The ticker never logs a time before the floor of the live version or of one that is being built. It is an hour or two behind the cluster's time.
One race is left: all clocks go back by over an hour between the planning and the beginning of a migration, and that swaps before the next tick. Its view would lack rows for under a second.

Each horizon moves in steps of an eighth of its window, so a view of the last hour does not make one of the last year scan its table hourly.

**The rehearsal** draws ticks like any rows, around 2024, which is below any floor. Clamping the ticks alone would have left no drawn row in any window. So all its dates are moved by whole leap cycles,
and a tick at the floor is written with each batch.

## Counts
2M events over 180 days, in no order of time; one node, 6 shards. The view counts and sums by 5,000 users. The machine was busy, so times say little; each was run once.

| | Without horizons | With |
|---|--:|--:|
| Stored for 14 days, rows | 3,818,967 | 312,963 |
| The same in MB, beside a table of 16.1 | 24.1 | 2.0 |
| First build: rows read, written | 5,574,411; 3,818,969 | 2,288,662; 312,960 |
| From 14 days to 7 | 3,069,027; 783,158 | 2,499,047; 159,919 |
| From 7 days to 30 | 3,069,012; 783,160 | 2,598,979; 614,340 |

**What it costs.** Two windows over one table shared an index, and now have one each. An edit of the window reads the table, where it read the index. Each move of a horizon is a patch that reads the table too,
of which blocks can be skipped only if the key rises with the time.

**What stands in the way.** The referrers of a [lookup](lookups.md) ignore all filters, so a view that looks up another table still keeps a key for each row ever: 3,000 of 3,035 rows in `ClockTest`.
A long hold keeps horizons from moving.
