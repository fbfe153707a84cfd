# What we took from Feldera, Materialize and RisingWave, and what we refused

**Problem.** All three keep SQL views fresh. We wanted to know how each changes a view that is live, before designing that.
We read their documents, designs and sources as of August 2026 (Feldera `5c7931d09`, Materialize `2d0a559c0b`, RisingWave
`448c6570b1b`). We ran none of them and copied no code, and they may have moved on since.

None of them kept a view's state when it gained an aggregate, regrouped from old state, or estimated a change and refused it
beforehand. That gap is why Shunt exists, and why [its operators are its own](flink-as-the-engine.md).

## Feldera
- **Taken: DBSP.** Changes are rows with weights, and only joins, groups and rankings need state. Since changes add up, a new
  definition is the old one plus a difference, which is what [a patch](patches-and-roll-ups.md) applies.
- **Taken: knowing state by a hash, and not by a name.**
- **Refused: hashing operators.** A changed column then changes the hash of every view below it. We hash
  [rows and columns apart](normal-form.md), and Larkspur's change 05 works on 4 views and not on 180.
- **Refused: pausing ingest** while the changed views are computed. Its experimental way without the pause turns checkpoints
  off meanwhile, so a crash starts the work again (`docs/design/concurrent_bootstrapping.md`).

## Materialize
- **Taken: readers get the difference** between a view's old and new rows, as those of a replacement view do, and keep their state.
- **Taken: a folder of SQL as the desired state**, staged and then promoted, as in `mz-deploy`. See [holds](holding-a-version.md).
- **Refused: one replacement at a time, with the same columns.** We swap a whole graph in one log record.
- **Refused: state in memory that is rebuilt at each restart.** A failover has ten seconds, so state is [on disk](state-store.md).
- **Refused: [a frontier for each view](one-barrier-for-all-views.md).**

## RisingWave
- **Taken: [one barrier for all views](one-barrier-for-all-views.md)**, and epochs that become
  [visible more often than durable](write-amplification.md).
- **Taken at first: a backfill by cursor**, which scans a piece in each epoch and lets through the changes behind it
  ([fill-cursors.md](fill-cursors.md)). RisingWave had already made a snapshot its default, since a cursor shares its barriers
  with live views (its issues 8177 and 16114). We [measured no gain from a snapshot](snapshot-or-cursor.md), but ran both inside
  epochs and row by row, and on a graph with little state. `parcels` showed that RisingWave was right.
- **Refused: changing a view without a backfill.** Its experimental `ALTER MATERIALIZED VIEW` leaves old rows as they were, so a
  wider filter misses them. That is the mix that our first promise forbids.
- **Refused: slowing ingest so that a backfill catches up.** We [estimate](estimates.md), and refuse the change.
