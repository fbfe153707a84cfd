# Aborting an epoch

## The problem
A store that passed [an epoch's limit](setting-views-aside.md), or threw, left the shards' states halfway. So the generation ended: all shards went back to the last checkpoint, the log was
replayed on cold caches, open reads failed with `40001`, and every running backfill lost its open ranges. One update of a shop with 600,000 sales did that twice, once to split the epoch and once to set the view aside.

## The limit
Traces are immutable, so taking an epoch back needs no row: one `put` for each space that it wrote. The only cost that cannot go is the work done before the failure.

## Options
| Option | Why, or why not |
|---|---|
| A savepoint in `LeaderState`, as a copy of its spaces | It costs every epoch a copy of the map, for all stores, and the engine's own counts would need a second one |
| Let nodes seal, and have the coordinator tell them to undo | It needs no further round. But a seal puts in the runs that checkpoints and merges have written, so the old traces would bring back runs whose files are no longer pinned |
| **An undo list in the shard's epoch, and one closing round** | Chosen. Only two places put what the writes give: a store, and a backfill's buffer |

## The design
- An epoch first adopts its dataflow and does its step of the backfills. That stays. Only what follows from the writes is taken back (`EpochWrites`), so an aborted epoch is one without writes, and is sealed as such.
- A node on which a store fails joins the next round with the busy level 0. Each round already spreads the least level, through the hub too, so no message is new and all nodes stop at the same round.
  Nodes that have not failed finish their level first, which their own limit bounds.
- One round follows the last level. An epoch that ends earlier, as every empty one does, has had its closing round: the one in which all were idle.
- All nodes report, so the coordinator blames the stores that overran on any of them. Before, the first report ended the generation.
- `SetAsideStores` and `FallBehind` name the generation and the point at which its shards stand, and then leave it running.
  A checkpoint that is being saved may call a migration finished, so the coordinator strikes that out before it logs `FallBehind`.

A generation still ends if a backfill itself fails, if a migration has to begin again, if views must freeze before a transaction of several epochs whose first has been sealed, if the epoch ends a large load, and below feature level 6.

## A wrong answer: the dataflow stays
The epoch that ends a large load has no twins, so the shards drop them before its writes. If it was then aborted and split, the first short epoch lay within the load again, and forked new twins from origins that had all but its last part.
Reads saw that part of the transaction until the load ended. The promise check's `mixture` found it on seed 69117, in six checks at one moment. The storms had missed it, as those with large loads cut epochs after a row or two.
Such an epoch is now not aborted, and its failure ends the generation (`CostlyLoadTest`). No release had aborts.

## A find on the way
The closing round shifted the simulation's timing, and `CostlyLoadTest.smallLoadsOfCostlyRowsDoNotFillTheBacklogTogether` then showed 10.6 s. A small write had waited 5 s for room,
and then shared its epoch with a load of 5 s that was committed 2 ms after it. An epoch now ends before a write that overfills one by itself.
