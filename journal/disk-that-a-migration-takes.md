# The disk that a migration takes

## The problem
Change 12 of `parcels` passed its bound on disk in every run: 4.5-4.9 MB against 2.5 at 20M rows, and 51 against 23 at a billion. And nothing kept a held version within `--max-disk`.

The outcome was the sum of all bytes that checkpoints had ever written for the migration's stores. So it counted a run again at each merge, also the old parts of a live store that only gains
an accumulator. Under a hold that sum grows for ever, whatever the disk holds.

## Decision
Each checkpoint weighs the runs that only the migration's stores and accumulators hold, together with those of the checkpoint before, which stay until it is recorded. The outcome is the
peak of that. It is also exact for migrations that run side by side, whose bytes had been divided by their rows.

| For a hold | |
|---|---|
| Estimate a day of growth | It would refuse nearly every hold under ingest, and still fail on the second day |
| Stop keeping it fresh at the limit | `held` and `promote` need it fresh, and its input would queue on the same disk |
| **Roll it back at nine tenths of the limit** | Chosen. Nothing that is live changes |

At 3 billion rows change 12 [still passed its bound](forty-machines-new-engine.md#the-second-run).

## Two samples that let no row through
Later, change 09 of `parcels` took 40 MB on forty machines against a bound of 28.5, and one change of `storefront` passed its bound in every run.
We printed each store's estimate beside its runs, for every change of three examples, in one process. **Wrong guess:** that a glance's small sample was to blame. A close look was worse, so a budget would have been passed too.

| kB, a close look | Estimated | Real | Cause |
|---|--:|--:|---|
| `parcels` 09, 3M rows | 2 | 350 | Change 05 leaves exclusions. Their share of the keys is their size over the demand's, and no later change sampled the demand. So every key seemed excluded, also in 06, 08 and 10 |
| `storefront` 01, 0.5M rows | 0 | 2,328 | A new window call stood for its row alone, so `LEAD(...) IS NULL` held for no row |
| `storefront` 06 | 1,131 | 9,836 | A new running total was 0 or 1, so groups by it seemed few |

The demand is now sampled, and a stack's new calls are computed over each stop's eight neighbours. A running total starts from a point drawn within its partition.
At 0.6M rows `parcels` 09 is then 78 against 72, and at 0.3M `storefront` 06 is 8,474 against 6,205. Writers' changes and the 1 MB that every bound has had hidden all this at small sizes.

A `ROW_NUMBER` in a new store of its own is spread over its partition likewise. And the bound now counts a second of the writes that were waiting when the migration began.
One run of `parcels` on quiet cores had passed a bound while [writes gathered](short-stages.md#letting-writes-gather). Its output did not say which, so that cause is inferred.

**Left.** A new `RANK` or `DENSE_RANK` still stands for 1, so a view of the rows with a higher one is estimated as nearly empty. A patch of a few heavy partitions was up to four times its estimate.
