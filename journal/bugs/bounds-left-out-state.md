# A retained version passed `--max-disk`, and cached state passed `--max-memory`

**How it showed.** The documents admitted both. After a first build of 5M rows, 115 MB [stayed in the heap](../estimates.md).

**Cause.** Both bounds ended at the swap. The old version goes on growing for as long as it is retained, and the caches keep what was built.

**Fix.** A close look also samples the retained stores that are being written to. Each is taken to gain no more entries than are written to it, and
to grow no faster than its tables could (`RetainedState`). A refusal offers `--retain 0` if that would do. The bound on memory has the new state, up to the caches' size.

**Tests.** `KnownBudgetBugsTest.theDiskBoundCoversAVersionThatIsRetainedUnderWrites` and `theMemoryBoundCoversNewStateThatStaysInTheCache`; `RemediesTest`.

**Cost.** A limit can refuse a change that would have kept it: writes that only update rows count as growth, and caches that are full already cannot grow.
With no limit nothing more is refused.

**Still open.** A hold has no length to count with, and dropping it at the limit would abandon an admitted change.
