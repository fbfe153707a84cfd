# A hold could be promoted in the middle of a large load, without twins

**Found by** reading, in an independent test of `f18330ba` (model-run), and then reproduced in the simulation.

**Cause.** A large load makes twins only for holds that are complete when it takes its place. One that was behind a heavy write, and whose catching up was recorded just afterwards, had none.
The cluster's own swaps ask `swapAwaitsLoad`, and `promote` did not.

**Fix.** `promote` asks too, and the command waits for the load's end.

**Test.** `CostlyLoadTest.oneThatCatchesUpTooLateForItsTwinsIsPromotedOnlyAfterTheLoad` moves the load's start across the catching up. Of twelve offsets, only that of 500 ms failed before the fix.
Our first two tries, a hold that is built during the load and one with a slow catching up, both passed: neither is ready before the load has ended.
