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
