# Expiry's rules are checked in the cluster, and its frontiers move in the swap

**Problem.** Independent tests (model-run) found twelve ways in which [retention](retention.md) lost rows or counted them twice, nearly all in plain use. Expiry's own transaction was right each time.
What was wrong was the version that it worked from: a hold, a selection, a table that was added ahead or a restore had brought one that no check had seen.

Now every version passes two places. `TotalsChanges` and `PeriodChanges` are in the planner, and need only the two catalogs. `SourceHost.obstacleToExpiry` needs the sources and the frontiers, which can change while a migration runs,
so the coordinator asks it at planning and again before the swap. The options below were reasoned, and only the chosen ones were built.

## Frontiers
- *The next round finds its tables again,* as in 0.6. A paused cluster has no round, and two swaps may come between two rounds.
- *The ledger moves them as it applies a swap.* That is a new rule of the ledger, and would not hold until an upgrade had finished.
- *The swap carries expiry's source offset,* as it does a source's. Chosen. The ledger has done that since level 6, and it also fences a round that still works from the old tables.
  A round that commits first voids the swap, so expiry makes way for a second once one is prepared.

A write names one oldest time for each table, so a frontier can be of only one column. After another `retention_column`, keeping the position refuses rows that never expired, and dropping it lets counted rows in again.
Fencing both columns would be right, but every write would have to name a time for each column that the table ever expired by. So the change is refused where totals have counted a row.

## The time before a retention
- *Log the time in every cluster, every few seconds.* That also catches a clock that is wrong as the nodes start. But it cannot tell that from an outage, so a cluster that was once off for a night
  would keep its rows a night too long until somebody confirmed. And every idle cluster would write.
- *Each node measures from its start, in memory.* A restart forgets the jump.
- *The same, and the log has the time once the clocks have run a minute ahead.* Chosen.

## Locked rows
- *Expiry takes no locks.* The client's `DELETE` would then fail at its commit, though the manual says that it succeeds.
- *The table is given up for the round.* One row would keep all the others of its table.
- *Locked rows are left out.* Chosen. The commit still gives up if it meets a lock. We first stopped it through `Supervision`, but anything that checks that for a cancellation would then have stopped it too. The simulation showed this.

## The check
`ExpirySeriesIT` takes a topic's table through eleven steps in a random order, on a real node and broker. Its totals have a row for each version of a row, so it can tell of each where it is.
