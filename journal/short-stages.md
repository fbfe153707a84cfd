# A short stage should not last an epoch of writes

## The problem
On forty machines an epoch of writes took 1.5 to 3.5 s, and one without writes under 0.1 s. In [that run's timelines](results/parcels-3B-49354715-timelines.txt)
a stage of 36 rows and 0.04 core-seconds cost 3.0 s, because the epoch that started it also had writes. So did the last attach of most changes. Together that was 21 s of 260.
A rule let stages go first already, but gave way to any full epoch of writes, and there they were always full.

In the same run a backfill of 0.15 core-seconds lasted 46 s. Each node ran the scans with the longest chain behind them first, and the slowest node never ran out of those.

## What was done
| Change | Its own gain |
|---|---|
| While all running backfills are computed, or began a moment ago, epochs have no writes, even if a full one waits. Writes wait for that at most half of their own epoch's time, and 0.7 s | In the simulation, with epochs of 1.2 s and two stages: 5.5 s to 4.3, and the same worst lag (`BusyEpochsTest`). By the timelines about 10 s of the 21 on forty machines. **Not run there** |
| A scan of at most a sixteenth of the rows of the migration's longest goes first. Copies of under a thousandth of their room need no admission | By counts: it is computed before half of the long scan is read, where it was not begun (`ShortScansTest`) |

The other half of the 21 s is the rest of the epoch that is running when a long stage ends.

## The estimate
In a profile of the coordinator of forty machines, the model had 524 samples, and half of them timed expressions. 38 only looked up the clock's bean, in part inside the timed spans. It is kept now.
A change without a budget gets a close look if the glance leaves little margin. That look now times briefly too, for 0.1 s and not 0.6, and only an objection brings the full timing. Neither was run there.

## Deep graphs
An edit near the root of `HardGraph`'s 500 views has thousands of backfills and no rows. Its stages were not waiting for epochs, which take about 10 ms when empty. Each epoch went through all pairs of backfills, on the coordinator and on every shard.
That is linear now. One node, one edit, processor seconds on an overloaded machine:

| | Before | After |
|---|--:|--:|
| The coordinator's loop | 9.2 | 1.7 |
| Shards | 4.0 | 2.3 |

**The goal of 3 s is still missed by far, and planning stands in the way:** 12 to 16 s of one thread there, for an edit that changes 317 to 382 views. The first layout is 45% of that, and is spread thinly over the searches for join orders and lookups.
Placing is a third, as it is done twice if a fork has no patched reader. Neither can use a second core, since each view's choices depend on all before it.

### Remembering
The searches asked the same of the same rows again and again: an instance's key, a join's identity, whether a conjunct follows from others, what lies behind a live view. Those are now kept, and the hottest streams are loops, as a sixth of the profile was calls through interfaces.
Four root edits of the 500 views gave the same transitions, byte for byte. They took 11.4 to 13.9 processor seconds against 20.9 to 25.7, on an overloaded machine and not side by side.
On 32 quiet cores, planning the 12 changes of `parcels` took 1.72 and 1.92 s against 1.97 and 2.11, and the 14 of `larkspur` 1.89 against 2.07. The profile is now flat: no method of ours has over 3.5%.

## Not built
- **Stages inside one epoch,** each starting from its predecessor's result. It would save an empty epoch for each stage: 10 ms on one node, and mostly 40 to 150 on forty machines. It needs a timer in the engine, ids below the epoch's, and a second way to catch up.
- **The estimate beside the build.** It is about 0.08 s of a small change, and 3 to 9% on forty machines, where close looks took 2 to 12 s. But it chooses between a fork and a second copy, and refuses what would fill a disk. Another plan in mid-flight costs a new generation, of a second or more, and a refusal would become a rollback.
