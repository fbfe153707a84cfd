# J3: a changelog's lost range passed for a finished backfill that was done again

**Found by** an independent test (model-run). The promise check's `subscribers` broke P6 three times, each with about 100,000 redone rows of `ranked_a`. `sink` had done so before.

**Cause.** The judge was wrong. It took a ranking to have one backfill. With a changelog it has another, which starts when the first has finished, and which the status counts under the same name.
In a run with the same seed, the ranking read 78,247 rows, and its changelog then 97,476 in one range. A failover may lose such a range. The first run's record was not at hand.
Three kills that were aimed at that moment each broke the old rule. `history` counted 44,676, 155,081 and 74,509 rows, and every one was the changelog's.

| Option | |
|---|---|
| Allow the view whatever no checkpoint holds | The changelog reads more than the ranking, so a ranking that was really redone would pass |
| Report the changelog's work apart | Best for a reader. But reports are stored, so it needs a feature level, and estimates and progress go by the view's name |
| **The coordinator logs the rows that a changelog reads again** | The judge excuses exactly those, and not one more |

**Test.** `ResumeTest.aFinishedViewIsKeptWhenTheBackfillOfItsChangelogLosesARange` shows that the count rises while the view's own scan is kept; it needed no fix.
In `self_check`, `changelog_loses_a_range` must pass, and `more_redone_than_the_changelog_lost` and `redone_after_the_changelogs_loss` must be blamed.

**Left.** A view's check on the same pass is still counted with it: see (br) in [the check's journal](../promise-audit.md). The lead of promotions that read more rows than `history`
called redone is another matter, as its count was too low.
