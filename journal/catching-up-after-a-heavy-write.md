# Catching up after a heavy write

## The problem
A write that passed [an epoch's limit](setting-views-aside.md) in a migration's hidden state sent the migration back to the queue, to build all again from a snapshot that had the write.

- K18: if the next such write always came first, it never ended, and a hold was never ready.
- K25: to end it, the coordinator [guessed which transactions were heavy](bugs/heavy-writes-outpace-a-migration.md) and kept them out of the log for the whole build.
- K44: the work that each restart lost took it past its window.

All three have one cause: hidden state could take a write only in that write's epoch, or by being built anew.

## Options
| Option | Why not |
|---|---|
| Lift the limit for hidden state | The epoch is shared. Every live view would wait for it, and the limit is also what keeps the heap from filling |
| Put the write into the backfill's buffer | The buffer holds a store's *input* rows. Making those, as by a join with millions of partners, is the heavy part |
| Keep the log, and replay it for the hidden state in small epochs | Hidden stores join with live ones, which have moved on. And one row can be too much, so no epoch is small enough |
| Go live unbuilt, as set aside | It ends the migration in name only, and replaces a fresh view by one that cannot be read |
| Drop the hidden state's work inside the failing epoch | It would save the replay, but all nodes must agree in mid-epoch, and each exchange would need a way to take rows back |
| **Keep a snapshot of what the hidden state reads, and backfill the difference** | Chosen |

## The design
**The engine.** A store is the sum of its inputs. So one that stopped taking changes at some epoch is owed what its inputs give now, less what they gave then.
Backfills compute just that for the stores below a patch: in the background, in pieces, with spilling and saved ranges. A snapshot of a trace costs nothing.

- An epoch's `BuildOrder` can name backfills that **fall behind**. Before the epoch's writes, each shard keeps a snapshot of their sources, and their inputs get no more changes.
- One that is running goes on, and is attached with its buffer so far. No scanned row is lost.
- It then waits like a backfill that has not begun, and runs again as a **catch-up**, over the difference. Catch-ups start in the order of the first build, each once its sources are fresh. So every snapshot is consistent, which lookups need: their referrers must match their facts.
- A catch-up buffers changes like any backfill, and can fall behind in turn. It is not paced: it does the upkeep that an epoch would have done.

**The ledger.** A swap needs a checkpoint with all backfills finished, and that was a fact which never changed. `Step.FallBehind` takes it back, and ends the generation.
A generation lets a migration fall behind only if the ledger called it unfinished at the generation's start, and only until the generation has found it complete.
So if the ledger says "finished", the checkpoint and all later epochs have whole state, under any coordinator. A swap that races with the step is either first, or void.
A hold stays `HELD`, but is not served until it is finished again. Its checks are not judged again.

**The coordinator** (`CatchUps`) keeps the rest in memory. A successor learns it from the next failed epoch.
- After one heavy write, the migration skips the log up to its end at that moment, and then takes writes as before.
- A failed epoch costs all shards a return to the checkpoint, so frequent ones would leave no time to build. After a second within two minutes, it skips *every* epoch of writes for a minute.
- It must then be level with the frontier at some moment, to swap. While only catch-ups run that have missed nothing, epochs of writes wait (`WriteGap`): for at most 4 s, and at most half of the time. Writes are still committed and acknowledged.
- It works in rounds: no backfill starts while one that has missed writes is still running. Otherwise two catch-ups can take turns at being behind, and no gap ever opens.
- If a gap was too short, the next round begins with a `WriterPause`. Transactions that resemble the failed epochs' by table and size stay out of the log for 7 s, the migration takes all others as usual, and a gap can follow.
  If that fails too and the suspects are under a fifth of all transactions, they wait for the whole round, while other writes keep half their rate. They never wait over 7 s for a first backfill.
- A hold that was ready rests before each catch-up, for a time that doubles up to 32 s, unless somebody promotes it.

## The rolling upgrade
`Step.FallBehind` and `BuildOrder.fallingBehind` are `@Since(5)`, and the coordinator uses neither below that level. Two new bits in a backfill's note, and the spaces of the kept snapshot, are written only on such an order.
The ledger's other changes concern a hold that is not finished, which only the new step can make. So a log of `b213ac10` replays to the same state.
Until the level is raised, a heavy write makes a migration begin again as before, and no writer is held for it.

## A wrong guess
The first form split a failed epoch before it blamed anybody, as is done for live views. All simulations passed. On three real nodes, with a heavy write every 3 s, eight generations ended
and the migration never fell behind. Each replay began at a checkpoint from before the backfill, so the write passed, and the work was lost all the same.
Now no epoch is split for a build (`BufferedWritesTest.noEpochIsSplitForABuild`: 2 replays, and 14 before). One still is for a hold that is ready, whose checkpoint is whole.

## What it costs
- While heavy writes keep coming, all views may lag 4 s more, for at most half of the time. Before, the heavy writer waited for the whole build, or all writers of its table for 7 s.
- Each time that a migration falls behind still costs all shards one replay: twice at first, and then once a minute. A hold pays it after each catch-up.
- The kept snapshot holds old runs of the sources on disk. Neither that nor a catch-up's work is in the estimate.
  A hold that a catch-up takes near its `--max-disk` is built again, and not rolled back (`GrowingHoldTest`).

## A catch-up that outlasts the gap
If a heavy write comes during every catch-up, something has to give.

| Option | Why, or why not |
|---|---|
| Wait for a lull | The first form did. It never ended beside a rare heavy writer, which `b213ac10` had held back |
| Double the gap until it is long enough | Unrelated views would be stale for as long as a catch-up takes |
| Swap, and set the new views aside | Their checks would be unjudged, and a fresh view would become unreadable |
| **Pause the suspects for one round** | Chosen. Up to 11 s it breaks no promise. Beyond that only a rare heavy writer waits, and for a catch-up where it used to wait for a paced build |

### A longer pause and gap: tried, and not kept
The new state must be level with the frontier for a moment. A writer must be answered within 10 s, and its write must show within 10 more. So while heavy writes are the ingest, no catch-up of over 20 s can end
in a fresh view, by any schedule. The pause and the gap use 11 s of that, and the rest is for faults. In the simulation, with catch-ups of 14 s and a heavy write each second:

| Pause; gap, s | Ends | Longest wait; lag, s | Lag if a node freezes late in the gap, s |
|---|---|--:|--:|
| 7; 4, as it is | Not in 300 s | 6.8; 4.2 | 6.2 |
| 7; 8 | In 97 s | 6.6; 8.2 | 10.3 |
| 9; 6 | In 89 s, but not with catch-ups of 16 s | 8.6; 6.2 | 8.3 |
| 9.5; 5.5 | In 90 s | 9.4; 5.7 | 7.8 |

Each of the last three makes `itEndsThenToo` pass. But real nodes already show a lag of 8.9 s with a killed follower, and a wait of 8.0 s on busy cores (below), so either two seconds would take those to the 10 s or past them.
That would buy only the catch-ups of 11 to 15 s, for a view that the next heavy write sets aside. The mend for all lengths is to swap a version that is behind, as set aside at the point that it has reached.
That needs all its stages to catch up to one point, and images of the live stores there. It was not built.

## Left
- If every catch-up takes over 11 s, and the heavy writes are all of the ingest or look like the rest, the migration swaps only because [their writers wait for over 10 s](bugs/outpaced-for-ever.md).
  Such a view could not be kept fresh either.
- A migration still begins again if the write also overwhelms a live store that it builds on, or a fork that has no backfill, or if a catch-up needs more memory than a node has. It can then pass its window.
- A long catch-up can pass a window too.
- The cluster's own rebuild of a view that is set aside, and the way back from a rebuild, do not catch up. They behave as before.
- A catch-up's rows count as progress, so `apply` can show 99% for a while. Only the log says that a build is behind; `status` says so of a hold.

## What was run
- `FallingBehindTest`: each golden plan misses writes at random, with failovers and as a full refresh, and is compared with PostgreSQL.
- `OutpacedTest`, `SetAsideRebuildsTest`, `BufferedWritesTest`, `RestartsTest`, `OverrunTest`, `CostlyLoadTest`, `WriteGapTest`, the two storms of heavy writes in `RandomFaultsTest`, and `HeavyWriteIT`.
- `EveryStepTest` and `TwoMigrationsTest`, before rounds and pauses were added.
- Three nodes of 1 GB on three busy cores, once each. Five views were added over the sales of one shop, which was updated every 0.5 s beside small inserts. `verify` found all views right each time.

| Run | Live after | Longest wait of the heavy writer | Of the others | Lag of an unrelated view |
|---|---|---|---|---|
| 300,000 sales | 25 s | 6.5 s | 0.5 s | 4.1 s |
| The same, with a follower killed while it was behind | 29 s | 7.3 s | 0.8 s | 8.9 s |
| 3,000,000 sales | 94 s | 21.6 s | 0.7 s | 4.6 s |
| 1,500,000 sales; the coordinator killed twice, and all nodes once | 205 s | 14.7 s | 14.4 s, while all restarted | 4.6 s |
| 600,000 sales, held and promoted | Ready in 27 s, promoted 24 s later | 6.7 s | 0.6 s | 4.6 s |
| 300,000 sales at a share of 3%, in a rolling upgrade from `b213ac10`, beside a compiler | 41 s after level 5 | 8.0 s | 3.4 s | 13.4 s |

A write that changes every row is the worst case for a catch-up, which retracts each and inserts it again. With 3,000,000 sales it took twice as long as a build from nothing.
