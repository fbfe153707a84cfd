# Nodes kept dying in the replay up to a view that was set aside (K19)

**Found by** the simulation, in about one seed of ten.

**How it showed.** Nodes ran out of memory twice in a view, and it was set aside. They went on dying, and no epoch finished.

**Cause.** Such a view answers at the last published point, so a replay from an earlier checkpoint still computes it up to there.
The coordinator ignored deaths in any store that was set aside. Its rule for [a view that stops every epoch](../../docs/rebuilds.md#a-view-that-stops-every-epoch) did the same.

**Fix.** Both ignore a store only if no epoch after the checkpoint computes it (`SetAsides.spare`). Two more deaths set it aside again, now with no replay.

**Test.** `OverrunTest.soDoesOneThatKillsThemInTheReplayOfEarlierWrites`, on 100 seeds.

**Cost.** The view then gives `55000` until it is built again, and not its old rows. A new coordinator counts the old deaths again, so a failover before the next checkpoint has the same effect. No format changes.
