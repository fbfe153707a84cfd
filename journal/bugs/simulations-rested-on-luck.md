# Three simulated tests rested on luck

**Found by** CI. The first two fail from `db4629df` on, which only opens feature level 5. Every simulated cluster then raises its level, which most likely shifts all later random draws.

- `RestartsTest.aHoldThatEditsNothingIsDoneOnceTheViewIsBack` asked that the hold still run when its reply came. The cluster's own rebuild had rightly requeued it by then. It now asks that the hold began.
- `OutpacedTest.norDoesOneWriterOfBothKinds` asks for a longest wait of 4 to 10 s, where the 4 s show that the writer was held at all. Its build was short enough to end first, in 3 of 20 seeds. No seed passed 7.1 s.
  It now has the slow scans of its neighbours, with the same seed, writer and bounds. All 20 seeds wait 7.0 to 7.1 s, so each reaches the limit that is being tested.
- `EveryStepTest`, at `IN_PLACE, SCAN, SHARD_LEADER_CRASHES_BEFORE`, strikes at the first scan after some work is saved. The build took 1.1 s, and its last scan came 22 ms before the first such checkpoint, so nothing struck.
  That was so for 1 of 200 seeds. Every case still runs as before. One in which nothing struck is checked, and then also run on slow shards, where the fault must strike.
