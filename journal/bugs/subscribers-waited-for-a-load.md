# Subscribers and sinks got nothing during a large load (K28)

**Found by** the developers, who had [left it out](../outputs.md).

**How it showed.** While a large `COPY` was applied, reads of a view showed every other write, and its changelog stood still.

**Cause.** An output adds up its changes until a stamp. In mid-load those hold a part of the load, so it got no stamp.

**Options.** Only the last was built.

| Option | |
|---|---|
| Fork the output with its changelog, and hand that back at the end | Readers must follow the changelog from store to store, and a twin that is set aside takes positions with it |
| Feed the output its twin's changes with the opposite sign | It then no longer equals its view, and a successor that is being built reads it |
| Gather the other writes' changes in an empty twin, and move them at each stamp | The changelog stays where it is, and the output's sum does not change |

**Fix.** From feature level 5 a live output has such a twin. A stamp in mid-load gives the twin's changes a position, and retracts them from the output's pending ones.
What is pending at the end is then just what the load changes in the view that subscribers have. Changes from before the load are kept in a trace of their own, and go with the first stamp: they may be a whole earlier load, too many to copy.

**An output that goes live in mid-load,** as when a hold is promoted, at first had no twin, and its subscribers waited for the load's end. It now has one from the load's start, which gathers what the other writes
change in its difference from the old output. At the swap each part is added to its like: the changes from before the load, the pending ones, and the two twins. If the old output needed no twin, as the load does not reach it,
all its pending changes count as from before the load. On three real nodes, three views were promoted in a `COPY` of 2.5M rows: one gained the loaded table, one lost it, and one was regrouped.
Each subscriber's copy was whole at every mark and right at the end, and at most 3.0 s behind. With a follower killed at the swap it was 2.4 s. Both were single runs.

**Cost.** The other writes' changes are written twice more during a load, and checkpoints come twice a second then too. Two optional fields.

**Tests.** `BesideALoadTest.aSubscriberGetsAWriteThatReadsShow` and the two cases after it, `SpaceReconcilerTest`, and `RandomFaultsTest.subscribersGetEveryWriteButALongLoadThroughAStorm`, which compares each copy with the model at every position.
