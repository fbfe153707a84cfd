# K11, A8, A9: the tables of a large load lag until it has ended (open)

**Problem.** A [large load](writes-beside-a-large-load.md) is applied to the live stores, so its tables and their views are read at the epoch before it.
Other writes to them are acknowledged and stay unseen until it ends (K11, A8). That epoch is only in the leaders' memory, so after a failover or a swap
those reads wait (A9). `CostlyLoadTest` shows both, in two tests that are expected to fail.

## The design: twins
Leave the load where it is, and fork what is *read*. When a large load begins, its tables and every store below them get a **twin**: a copy-on-write fork,
fed by the twins above it. Twins take every write but the load, each at its commit. Reads use them until the load has ended, and then they are dropped.

The live stores, the queue in `LargeLoad`, conflicts and `DELETE`'s count stay as they are, so atomicity and a key's order need no new argument. Nothing is
swapped, and twins are in checkpoints, so they outlive a failover.

The other way round, the load in the forks and a swap at its end, was only reasoned. Tables would get new numbers, which every write, fingerprint and recent key names;
the swap would have to be laid over running migrations; and all that the load wrote would be folded back at 8,192 entries an epoch.

## What was tried
[spikes/twins.patch](spikes/twins.patch) has about 60 lines of real code, and runs only in the simulation:
- `Twins.over` adds the twins to the dataflow of each epoch whose `Stretch` has a load. `Backlog.between` already ends an epoch just before a load, in a replay
  too, so they are forked at the right point. They go with the first epoch that has no load.
- A table is forked by forking its four `TableSpaces`.
- `LargeLoad.follow` adds a copy of each change, under the twin's number, to the part that goes ahead. Epochs and replays need nothing new.
- A read maps its flows with `Flow.over`.

With it the test of K11 passes. In 12 runs with five crashes each, and with upserts and deletes inside and outside the load's keys, all 1,560 scans of twins
equalled the model without the load, and the end equalled it with the load. That was on the simulation's storage, never on RocksDB, and node 0 was never struck.

## What stood in the way
It was not merged, as these were left, and the first three can give wrong answers. They are in the order in which to build them.
1. **A key that both write.** A reader would see the small write without the load, and yet that write wins in the end. No order of the two explains both. Other keys commute,
   even within the load's bounds. Make such a write wait unacknowledged, as PostgreSQL's row lock would: the ledger answers `BEHIND` for a key whose hash is in the load's
   `KeysWritten`. A load without hashes, or one that has only reserved its place, needs the gateway to look in the files (`PendingRows`) or to go by the bounds.
   The twins' state is then that of an order in which the load comes last, and `DELETE`'s count, which includes the load, agrees with it.
2. **A twin's point is no prefix of the log.** It lacks a load with a smaller commit point. A `KeyRead` taken from a twin must carry `LoadInProgress.from`, or it would
   not conflict with the load. A connection whose last write is the load itself must go on waiting. Backups, `verify`, `FLUSH` and source offsets keep to the frontier.
   `WriteAudit.without` in the patch is the model; the referee needs the same.
3. **A dataflow that changes meanwhile.** A store, accumulator or fill that appears in mid-load can have no right twin. Let the ledger record the twins when the load commits,
   as a `@Since(2)` map in `LoadInProgress`, for the live version's stores and in their shapes of that moment. Lay them over the journal's dataflow as `SetAsides.over` does.
   A view that reads a store without a twin waits as it does today. A twin goes, with all below it, when a store that feeds it is dropped or set aside.
4. **Numbers.** The patch adds a constant, which is right once. `StateReader.getImmutable` caches by a space's number, so take new ones with `Journal.withNumbersTaken`, as images do.
   `Store.Table` needs a `@Since(2) forkOf`.
5. **Small loads beside it** are files, whose rows name the live table. `Portion` needs a mark for "also to the twins" and "only to the twins", which `GenerationRun.unpack` follows.
6. **Reads.** `ClusterSnapshot.unfinishedLoad` gives a snapshot that maps stores, in place of `beforeLoad`. Twins and unrelated stores are of one epoch, so most of `ReadsDuringLoad` and the
   warning `01U01` go. `Publication.failures` must come from the twins' checks, and `EpochFailureHandler` must map a twin that is to blame to its origin.
7. **Cost, not measured.** `Branch.write` copies the old value into each fork, so the load writes every entry twice, and other writes are computed twice. So give no twins to a load that
   `LoadPace` expects to be brief.
8. **Tests that find a load by its stale views:** `LargeTransactionIT.awaitCatchingUp`, and its assertions of `01U01`. `status` must name a running load first.
