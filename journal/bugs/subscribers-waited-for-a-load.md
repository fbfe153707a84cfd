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

**What is left.** An output that goes live in mid-load, as when a hold is promoted, has no twin. Its subscribers wait for the load's end, with `01U01` (`BesideALoadTest.soItDoesIfItsViewWasPromotedMeanwhile`).

**Cost.** The other writes' changes are written twice more during a load, and checkpoints come twice a second then too. One optional field.

**Tests.** `BesideALoadTest.aSubscriberGetsAWriteThatReadsShow`, and `RandomFaultsTest.subscribersGetEveryWriteButALongLoadThroughAStorm`, which compares each copy with the model at every position.
