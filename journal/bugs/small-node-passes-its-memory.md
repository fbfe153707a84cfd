# A small node on many cores passed its `--memory`

**How it showed.** `MemoryBudgetIT` failed once on a busy machine of 32 cores: a node of 768 MB had a peak of 783 MB.

**Cause.** Most likely the JVM's own memory, for which the budget has a fixed 256 MB: it starts more compiler threads the more cores there are, and glibc keeps what they free.
The same work peaked at 680 to 718 MB in six runs, of which three were of an earlier build. The 783 MB were not seen again.

**Fix.** Under 1 GB the launcher allows two compiler threads, and has freed memory returned each second. Three runs then peaked at 661 to 665 MB.

**Test.** `MemoryBudgetIT`, unchanged. It fails only rarely without the fix.

**Cost.** Such a node takes longer to warm up on a machine with many cores.
