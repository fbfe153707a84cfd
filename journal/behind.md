# Live stores that are behind

## The problem
A view that a heavy write had [set aside](setting-views-aside.md) was built again from nothing, by a migration of the cluster's own. That read all its inputs however few rows the write had changed,
had to take turns with people's migrations, and was rolled back by the next heavy write. So under a series of them the view never moved from its first point.

## The limit
A store that missed some writes is owed the difference of its inputs. No design can read fewer rows than those changes reach.

## Options
| Option | Why, or why not |
|---|---|
| Patch forks of the stores, and swap them in | It is a migration again, with a version, a place in the queue and rules of precedence |
| Let the coordinator order them to fall behind, as it does for [hidden state](catching-up-after-a-heavy-write.md) | Each stage then stops at another point, so the views can move on only when all draw level with the log. And a checkpoint that calls them level races with the next heavy write |
| **Move the stores themselves on, read the views from images, and log where a round ends** | Chosen. All that a shard must do follows from the dataflow, so a replay and a new coordinator need no memory |

## The design
- `SetAsideStores` takes images, at the published point, of all that the views read and of the stores' sources. The stores keep their numbers and their inputs, which are marked with `MissedChanges`.
  The engine gives each a backfill that is a catch-up from the start: the same code as for hidden state, over the difference from the images.
- A **round** first aims at the live sources, buffers their changes and attaches, as any backfill does. Once a recorded checkpoint has all of it, `EndRound` removes the group, and the live dataflow is in force again.
- If another heavy write hits it, that epoch is [aborted](aborting-an-epoch.md), and the log takes a second set of images just before the write. Stages that are running or attached have had all changes up to there,
  and those that wait will read the images. So the round ends at that point whatever follows, takes no more writes, and costs no further abort. `EndRound` then moves the views there, and the next round begins.
- If a source of such stores falls behind, their round ends at that point too, and their next waits until the source is fresh.

A group gives up its rows, keeps its images and is built again as before if its catch-up fails, a disk runs short, a migration changes its stores or the shape of their sources, or a large load or a rebuild
[reaches it](bugs/no-point-to-freeze.md).

## A wrong guess: the difference is not always the smaller
The first form let a round run for as long as it took, unless its rebuild would have been refused. In the promise check's `heavy`, a `DELETE` empties a large self-join. Retracting its pairs took 48 s on crowded cores,
where a rebuild has next to nothing to do. No sample of the two states was at hand to choose by. So a round that had run for 2 s had `shunt rebuild` of its views estimated, and was given up once it had taken twice that.
At once that time it lost the other way: for the `INSERT` that fills the join it gave up after 20 s and built for 24, where an earlier run had caught up in 27. Under a series of heavy writes it is never given up for its time, as no rebuild would outlast those.

The same run showed a new coordinator start the round before it had replayed the heavy write, which cost two more aborts. It now lets the log's end pass first.

## The choice, by samples
That rule [threw away both catch-ups](bugs/catch-up-thrown-away.md) on forty machines. Now, a second into a round, the plan that would replace it is estimated twice (`RoundCosts`): from samples of the sources' images, and of the sources as they are.
Catching up takes at least the difference of the two, and at most about their sum. The round runs meanwhile.

| The samples show | Then |
|---|---|
| What the stores gain does not fit a disk | It is given up, and the rebuild's refusal fails the views |
| A second copy would not fit | It goes on, however long it takes |
| A build now takes under a third of what it did | It is given up at once |
| Otherwise | It goes on. Only at twice the sum, when the samples must have missed something, is it given up |

We first meant to estimate the share of the rows that differ, as for a fork. Samples of two states have other rows, so that needs a new kind of sample, and the gain is small.
These are the repricings of `parcels` with 5M rows, on a warm node with three shared cores, whose limit was lowered so that they fell behind. The rebuild was forced at once, and its planning counts.

| Until all is fresh: s (processor s) | Catching up | Built again |
|---|--:|--:|
| A tariff, 28% of the parcels | 3.5 (8.6), 3.3 (6.9) | 4.3 (9.7), 3.6 (6.7), 3.2 (5.4) |
| A depot, the margin of 32% | 1.2 (2.0), 1.0 (1.9) | 2.3 (3.3) |

## Figures
One node of 1.5 GB on three crowded cores, 1.8M sales, and three updates of a shop with 600,000. The first is cold.

| | Before | Abort, and catch up |
|---|--:|--:|
| Returns to a checkpoint | 2, 1, 2 | 0 (two aborts of 0.1 to 0.4 s each: one splits the epoch) |
| Worst lag of another view, s | 1.8, 0.5, 1.0 | 1.1, 0.5, 0.4 |
| Until the view is fresh, s | 3.4, 1.6, 2.0 | 3.8, 1.9, 1.8 |
| Processor time, s | 5.2, 2.2, 2.4 | 5.0, 2.5, 2.3 |

So where a write changes a third of a view, catching up costs what a rebuild does. The gain is for smaller shares. With 100,000 sales, a catch-up reads 1,030 rows for a shop with 500 of them,
and 120,069 for one with 20,000 (`FallingBehindTest`). A shop with over 256 sales on a shard is only [marked](lookups.md) in the referrers, so its sales are found by one scan of all.

The same update 40 times, one every 0.75 s, with a read of the view after each:

| | Before | Now |
|---|--:|--:|
| Returns to a checkpoint; migrations by the cluster | 18; 18 | 0; 0 (37 aborts) |
| Different states that the view showed | 9 | 37 |
| Updates by which it lagged at worst | 8 | 3 |
| Worst lag of another view, s | 1.2 | 0.7 |

## Deleting old events below sessions
A first user's `DELETE` of 132,000 old events took 205 s at `f18330ba`. It was run again with 1.9M events of 100,000 users and the eleven views of that graph which read only events, on three nodes of 1.5 GB that shared three cores.

| | Until all is fresh, s | Processor, s | Others' longest wait; lag, s |
|---|--:|--:|--:|
| An epoch overran, and `sessions` was built again (before this change) | 11.6 | 31 | 6.6; 0.3 |
| It went through in slices, none of which overran (two runs after it) | 32.8, 30.7 | 86, 84 | 0.2; 2.2 |

`shunt.stores` shows where the time went: 28 s in the groups of `sessions`, 9 s in its window, and 5 s in all else. Sessions are numbered from a user's first, so deleting that one gives every later one another key.
The events' keys are random, so each slice meets the busy users again, and renumbers them again. A rebuild of the view took 2.8 s. Which row one gets depends on whether some slice happens to pass the limit of an epoch. Such a load now [has a round of its own](large-loads-as-backfills.md).

## What stands in the way
- **Hidden state still [falls behind](catching-up-after-a-heavy-write.md) by the coordinator's order,** with its gaps and pauses. The same rounds would end it at a readable point. But to swap there, a group would have to hold single accumulators
  of a live store, since other views need the rest fresh, and a reader would see a view go back to an earlier point.
- A migration that builds on a live store which falls behind still begins again, and that ends the generation.
- Rebuilds that stop views, their ways back and freed holds are still migrations. They have no rows to catch up from, or another definition.

## What was run
- `FallingBehindTest`: a random third of the stores of each golden plan go through three rounds, with failovers between ranges, and are compared with PostgreSQL.
- `BehindTest`, and the storms of heavy writes in `RandomFaultsTest`, whose audit judges each read at its point.
- A storm with series of heavy writes, on 80 seeds, every eighth at feature level 5. Rounds ended early in 31, and groups overlapped in 12.
- A node of `f18330ba` was killed with a view set aside, and started with this release. The view was built again, and `verify` found it right. No rolling upgrade of real nodes was run in that state.
- The promise check, on 11 cores of a machine with a load of 76 to 115:

| Seed | Scenario | Result |
|--:|---|---|
| 6901 | `heavy` | P3 broken: 76 s with no rebuild under way. See the wrong guess above. The check now also counts a view that is `behind` as being mended; its 75 s for the view's return stay |
| 6901 | `mixture` | Right answers. P3, P10 and P25 broken by lags of up to 12.6 s beside large transactions, during pauses and a kill. No epoch was aborted in the two pauses. Not traced, nor run on the commit before |
| 6902 | `heavy`, `large`, `large_faults` | Held. Worst lag 3.2 s |
