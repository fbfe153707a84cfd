# A large view went live uncompared, and premises had no test (K11)

**Found by** a review of the documented limits.

**How it showed.** With a planted bug, a total over more than 25,000 rows that no rehearsal reached went live with wrong rows.

**Cause.** The check on real keys gave up at its allowance of rows.

**Fix.** Such views are then compared on the same few keys with no limit on rows, one at a time, and the shards filter and add up. [The options](../spot-checks.md#beyond-the-allowance).
The planner's premises [have witnesses](../forcing-conditions.md).

**Test.** `SpotCheckTest.aWrongPlanOfSuchAViewIsCaughtToo`, and the third case of `WrongRowsIT.aWrongPlanThatNoRehearsalReachesIsNamedAndNeverGoesLive`.
`SpotCheckTest` used to demand that such a view is undecided. It now demands that of the quick comparison, and a verdict of the whole. That a cancel interrupts the scan has no test.

**Cost.** Up to two scans of the view's inputs before the swap, which `--cpu-share` does not slow. Over 3 million rows, on three nodes that shared five cores, four checks took 0.16 to 0.77 s. Giving up had taken 0.02 to 0.28 s.
Larkspur's 14 changes, at 500,000 rows on one node, took 6.0 s in all, against 5.1 s at `8c36e1e0`; other fixes lie between the two as well. All these are single runs.

**Left.** A view stays undecided if the scan outlasts the build's bound, or 0.5 s for a metadata change. So does one whose evaluation needs over 32 MB, as a join of two large tables does, or
gives over 20,000 rows for the chosen keys. `SpotCheckTest.aWrongPlanOfOneHugePartitionIsCaught` shows the last.
