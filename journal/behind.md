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

A group gives up its rows, keeps its images and is built again as before if its catch-up fails, a disk runs short, a migration changes its stores or the shape of their sources, or no point can be frozen:
in the middle of a large load, or beside a rebuild.

## A wrong guess: the difference is not always the smaller
The first form let a round run for as long as it took, unless its rebuild would have been refused. In the promise check's `heavy`, a `DELETE` empties a large self-join. Retracting its pairs took 48 s on crowded cores,
where a rebuild has next to nothing to do. No sample of the two states was at hand to choose by. So a round that has run for 2 s has `shunt rebuild` of its views estimated, and is given up once it has taken that long (`LongRounds`).
That costs at most about twice the better choice. Under a series of heavy writes it is never given up for its time, as no rebuild would outlast those.

The same run showed a new coordinator start the round before it had replayed the heavy write, which cost two more aborts. It now lets the log's end pass first.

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

## What was run
- `FallingBehindTest`: a random third of the stores of each golden plan go through three rounds, with failovers between ranges, and are compared with PostgreSQL.
- `BehindTest`, and the storms of heavy writes in `RandomFaultsTest`, whose audit judges each read at its point.
