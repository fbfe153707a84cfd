# T3: a short spike passed the test of the memory budget

**Found by** an independent review of loosened tests (model-run).

**How it showed.** By reading: `MemoryBudgetIT` sampled a node's resident size every 20 ms, and less often on busy cores.

**Cause.** The kernel's peak includes mapped run files, which are the system's cache, so the test had stopped using it.

**Fix.** Each sample also reads and resets the kernel's peak, and subtracts the most that run files can have had resident since the last. The higher figure counts.
A file that was unmapped meanwhile is subtracted whole, so that a merge cannot fail the test. A spike in just those moments must therefore be larger by that much.
Two runs on busy cores gave 517 and 521 MB of the 768.

**Test.** `ResidentPeakTest` has a spike of 256 MB between two samples. By samples alone it finds 41 MB, and fails.
