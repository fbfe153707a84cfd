# The 22 promises that were weakened between `3e0d3305` and `b213ac10`

**Problem.** A review of the documents (model-run) found 22 places where a promise had been narrowed, W1 to W22, and 23 where two documents disagreed. A weaker promise can hide a bug.

**Rule.** Where the weaker words covered a bug, we mended the system, or listed what is left among the [known issues](../docs/known-issues.md). Where they describe a choice, the documents now agree with it.
We read the 23 contradictions again against today's documents. One is left: P23 in the fixed list says that blind writes never conflict, and they do under `REPEATABLE READ` and over the lock of a deleted row.

| | The weaker words | Now |
|---|---|---|
| W6, W18 | A planned stop reads no row again "as a rule"; a failover may take back a backfill's end | Restored: [K37](bugs/planned-stop-read-rows-again.md), [K38](bugs/finished-before-it-was-saved.md) |
| W8 | Two lost disks need a spare that took its files | Restored: [checkpoints wait for it](bugs/checkpoint-on-two-disks.md) |
| W10 | Small writers wait for a large `COPY` | Restored for blind writes: [K24](bugs/write-waited-for-a-load.md). One that reads the row is a known issue |
| W2 | A hold that outgrows its disk is rolled back | Restored: it [gives up its rows, and stays](bugs/admitted-change-rolled-back.md) |
| W3 | One costly row rolls a change back | [Tried, and undone](bugs/admitted-change-rolled-back.md). A known issue |
| W1, W17 | A conversion stops all nodes, and starts migrations over beyond their budget | From `b213ac10` the upgrade is a rolling one. Earlier releases had another engine, whose state cannot be kept; their migrations [now keep their limits](bugs/conversion-starts-migrations-over.md) |
| W4 | A view may fail for any row that it reads | [Restored for the nine known forms](carried-failures.md). The rest are known issues |
| W7 | Debezium rests on premises | The source [compares its rows with the origin's](bugs/what-no-record-tells.md). That a wrong row can land first is a known issue |
| W14, W16 | Slow links, lost zones, slow disks and backfills' last seconds | [K20](bugs/elections-on-slow-disks.md) and [K34](bugs/thin-links-were-called-slow.md) are fixed. A lost zone and a mildly slow node are known issues |
| W9, W21 | Some sources are refused or stop, and clients cannot write to their tables | A choice: otherwise a table could differ from its origin in silence |
| W11 | A replaced version is freed early | A choice: keeping it would hold writers back. `revert` still works, and takes longer |
| W12 | Without a budget, a failed rehearsal is exit 4 | A choice: nothing goes live either way |
| W13 | The feature level rises by itself | A choice. `upgrade --hold` keeps the way back |
| W5, W15, W19, W20 | SQLAlchemy 2's reflection, windows on read, mapped files, and offline plans of over 500 files | Limits that give no wrong row. The documents state them |
| W22 | The list of promises is no longer frozen | It only grows. Besides P55, P31 has been reworded, for [a time that most clocks call wrong](the-agreed-time.md) |
