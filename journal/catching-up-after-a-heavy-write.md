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
- A hold that was ready rests before each catch-up, for a time that doubles up to 32 s, unless somebody promotes it.

## The rolling upgrade
`Step.FallBehind` and `BuildOrder.fallingBehind` are `@Since(5)`, and the coordinator uses neither below that level. Two new bits in a backfill's note, and the spaces of the kept snapshot, are written only on such an order.
The ledger's other changes concern a hold that is not finished, which only the new step can make. So a log of `b213ac10` replays to the same state.
Until the level is raised, a heavy write makes a migration begin again as before, and no writer is held for it.
