# An admitted change was rolled back for its disk, or for one costly row (W2, W3)

**Found by** an independent reading of the manual against the brief (model-run).

**How it showed.** Writes took a hold to nine tenths of `--max-disk`, and it was rolled back. So was any change in whose backfill one row took 20 s, or a third of the heap.

**Cause.** Both guards knew only one way out.

## The hold
Writers may add any number of rows while it is held. So it cannot be fresh, within its limit and never abandoned, beside ingest that never stops.

| Give up | Verdict |
|---|---|
| The migration | The bug |
| The limit | A weaker promise |
| Freshness, by standing still as after a heavy write | It keeps a snapshot of its sources, which over weeks pins a whole copy of them |
| Freshness, by freeing its rows | Chosen. It takes no disk, and keeps its number and its place before the changes that overlap it |

`promote` builds it again and swaps it in. On the way we found that a hold which began again, for any reason, lost its limit. It now keeps it, and one that was freed builds nothing then.

**Cost.** It cannot be read or compared once it is freed, and its promotion takes a whole build. Two new steps at feature level 5; below that it is still rolled back.

An independent test (model-run) promoted one that had come to need 4.6 GB on a disk of 600 MB, and writers were stopped for 20 s. That build is now judged against the free disk first.

It also found that a promotion which did not fit, or met a failing row, rolled the hold back, and that one whose client was killed left it held with 97 MB under a limit of 2 MB. Only the client knew that the build was for a promotion.

| Who remembers the promotion | Verdict |
|---|---|
| The coordinator, for as long as the client keeps asking | A slow client loses a whole build, and the console, which asks once, never promotes |
| The journal | Chosen. The cluster swaps the hold in once it is ready. Whatever would have rolled that build back frees the hold again, with its limit, and `promote` exits with 3 |

A hold that begins again for any reason now remembers that it had been ready, so a failing row does not end it. That takes a field and a step at level 5. Each refused promotion for a failing row costs a whole build.

A later independent test (model-run) promoted a hold that had been admitted on an empty table with `--cpu-share 25%`. It read 115 rows a second, and would have needed 35 minutes for what takes 0.5 s. It had kept its first pace,
which on few rows is nearly all fixed cost. A hold that had been ready now keeps its share, and is paced anew from that.

## The row
**Tried, and undone.** We lifted the limit on a row's time for changes that a person can cancel. On a real node, a view with a pattern of 30 s for one row then went live after 92 s.
Beside a row that would have taken hours, a write showed within 0.04 s, and `cancel` freed the core.

But an independent test (model-run) gave a node of two cores eight such rows. Each kept a thread of the backfills, which take turns only between steps. An unrelated change of 0.3 s read nothing for 61 s,
and passed its window of 30 s. A view that was set aside was not built again either. That is worse than the rollback. A fix must first give a slow row a thread of its own.

**What is left.** A row that needs more memory than a node has cannot be computed in any class, and only computing every row would show it beforehand. Going live with a view that fails
would be worse than the rollback. `OverrunTest.anAdmittedChangeIsNotAbandonedForOneRow` stays marked.

**Tests.** `GrowingHoldTest`, `AdmissionIT.aHeldVersionThatOutgrowsItsDiskIsFreedUntilItIsPromoted`, which used to demand the rollback.
