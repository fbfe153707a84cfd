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

## Letting writes gather
On [one machine](where-the-time-goes-on-one-machine.md) an epoch of writes takes 0.2 to 0.3 s of every 0.5, and more with a new dataflow. Writes waited 0.35 s for stages, which was only 0.15 more than they gathered anyway.
So in each chain of `larkspur` one stage of no work lasted 0.25 to 0.3 s, and half of the starts waited as long.

Writes now gather for up to 1.25 s while stages begin, and from the moment that a plan is announced, unless the window is 60% full (`StagesFirst`). A second plan, without the forks that would lose, is announced and rehearsed beside its estimate as the first is.
The work is only put off, mostly until after the swap. Five nodes on 32 quiet cores, alternating, at 60,000 changes a second:

| Seconds, before and after | `larkspur`, 40M rows, one pair | `parcels`, 20M, two pairs |
|---|--:|--:|
| Backfills | 3.25; 2.27 | 8.00, 7.05; 6.94, 7.19 |
| Starts | 0.80; 0.53 | 0.89, 0.62; 0.96, 0.82 |
| The last checkpoints | 0.68; 0.84 | 0.92, 0.91; 1.06, 1.17 |
| Rehearsals and checks, beyond the build | 0.75; 1.34 | 0.65, 0.53; 0.78, 0.62 |
| **All changes** | **11.4; 10.9** | **17.9, 15.8; 16.2, 16.1** |
| Lag, p99 | 0.84; 1.19 | 1.30, 1.40; 1.56, 1.57 |
| Acknowledgement, p99 | 0.09; 0.15 | 0.26, 0.18; 0.19, 0.19 |

**`larkspur`'s chains no longer stall, but its rehearsals then end last and take back half of that. `parcels` shows no gain:** its long stages fill the cores, and its plans with checks need an epoch of writes at their start.
The first run before lost time to neighbours. The runs after differ from what was kept in two ways, whose effect was not timed again:

- They also cut a checkpoint when a plan was announced ([the patch](spikes/checkpoint-ahead.patch)). That halved the last checkpoint after a long stage, from 0.1 s. But a build of 0.05 s then waited for both, up to 0.42 s, and the sum rose. **Not taken.**
- They held writes for only 0.25 s after the announcement. That ran out just before the start where the estimate took 0.2 s, and cost change 06 a whole epoch. It is now 0.6 s.

A rehearsal's search parsed and bound the whole live graph again, which was 9% of `larkspur`'s rehearsals. It now reads only the edited views.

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
