# K37, A1: a planned stop made a backfill read rows again

**Found by** the promise check's `rolling`, with seeds 641074 (239,512 rows), 9173 and 477479.

**How it showed.** Seed 9173 showed it again at `8c36e1e0`, with 6 and 2 rows. A migration began 0.15 s after the coordinator was told to stop.
The status showed both migrations read a few more rows while their scans were pausing, and as many were read again.

**Cause.** `Handover` did not check that the rows were saved. It counted two ranges for each backfill that the pausing order named.
When any migration begins or ends, the next order names none, which dropped all that was owed. A backfill that started in the pausing epoch was never owed anything.
And a step that had waited for a thread could begin a piece after the pause. We have no logs of the run with 239,512 rows; a range that was never closed would explain it.

**Fix.** A handover waits until [`OpenRanges`](../progress-that-is-saved.md) has no reported row left, and every running backfill has saved a range that was closed after the pause.
A step looks at the pause again before it takes a piece.

**Cost.** A handover may take a range longer. A stop that cannot hand over, as when a checkpoint takes over 6.5 s, is still a failover.

**Test.** `OpenRangesTest`, and `rolling`. No simulated stop failed without the fix, in over a dozen timings of a migration that ends beside it.
