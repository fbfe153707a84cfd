# Work that no limit counted (K2, H7, V2, V4, D10, K6, H3, V5, H6)

## How it showed
One acknowledged write killed nodes in every replay: a running `string_agg`, a window over nine million copies, a long note with many
partners, a batch of padded texts. A slow expression stopped all views for as long as it took, and dropping its view did not end that.
`shunt plan` alone could kill the coordinator.

## The cause
`EpochGuard` counted rows, after they were made. Backfills, samples and rehearsals had no limit on bytes at all. Functions already told
`Supervision` what they were about to allocate, and asked it whether to stop, but only queries listened.

## The fix
`ShardGuard` is the supervisor in epochs, and `BackgroundGuard` outside them. Both take their figures from the node's `NodeLimit`.

- **Bytes.** What a row's functions reserve counts until the next row, and so do the parts into which they take a text. Long keys and accumulators count until the epoch ends, and the rows of
  windows and rankings until their readers have run. Entries of ordinary size are left to the count of steps.
- **Values that only pass through** are not held: shared calls are dropped after each batch, or each row if they are long. A backfill
  cuts its batch into parts when its results pass 4 MB. It fails if its rows are so long that the index of its segment would not fit.
- **Time** is the thread's processor time, sampled every 2 ms and charged to the store that is running. It adds up over the slices of a
  transaction. The limit is twice what `Pace` and `BuildPace` aim at, or a costly view would end generations under a steady backlog.
- The long values of a table's changed rows are charged to the stores that read their columns. A join fetches partners for fewer keys at once if they are long.
- A cluster whose writes have waited for 30 s with nothing published is not healthy.
- An epoch's messages wait for room (`SendWindow`), where they used to overflow the connection.
- The estimate knows that a running concatenation grows with its partition, so a budget refuses it (`CostModelTest`).
- A rebuild begins only once the write that set its view aside is published. It used to meet that write again.
- A rebuild that passes the limit fails its view, with `53100` and the reason.

[setting-views-aside.md](../setting-views-aside.md) chose steps because a timer would blame a pause. Processor time does not grow in one.

## Tests
`NodeLimitTest`, `SendWindowTest`, and `OverrunTest.aViewWhoseRebuildPassesTheLimitFailsAndSaysWhy`.

## Where it ends
The limit is processor time on one shard. With three cold nodes on four busy cores it was reached after 12 s, which is too late for the other
tables. A limit on the wall clock would let a pause set views aside. K6's own `COPY` no longer depends on it, now that a load's parts are sized by their cost.

## Cost
A view that needs more than the limit is now set aside where it might just have passed. Each row pays for a call of the supervisor, which was not
measured. A long value that several stores share is computed once for each. An overrun that no shorter epoch would cure travels in
`EpochFailure.error`, so a coordinator of an older release takes it for an internal error.
