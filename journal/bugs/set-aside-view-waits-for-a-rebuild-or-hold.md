# A view that was set aside waited for a migration that had stopped views, or for a hold (K31)

**Found by** the audit of the promises (model-run). The hold was a lead, which we reproduced in the simulation.

## Behind a migration that has stopped views
**How it showed.** The view gave `55000` until an overlapping `--allow-rebuild` migration had ended, however small that one's share of the processors.

**Cause.** Such a migration [never made way](rebuilds-and-migrations-that-never-finish.md), because going back to the queue made its stopped views unreadable.

**Fix.** From feature level 5 on, `Step.Requeue` hands the migration's freeze to the group that it sets aside, so those views go on answering at their point. The migration then makes way like any other.

**Tests.** `SetAsideRebuildsTest.oneThatHasStoppedViewsKeepsNoOtherSetAside` and `itsViewsAnswerWhereTheyStoppedUntilItHasEnded`.

**Cost.** The migration loses its work once, and then builds at full pace, as readers wait for it.

**Left.** The view still waits for the way back from a cancelled rebuild, for a migration whose window has no room, and for one that has made way before.

## Behind a hold
**How it showed.** A failed view says "Mend the rows and run shunt apply". That `apply` stayed queued for as long as an overlapping hold lasted.

**Cause.** A hold made way only for views that are catching up. Failed ones are tried again and again, which would cost it its work each time.

**Fix.** A hold also makes way for a person's `apply` that edits nothing and builds a failed view. The cluster's own tries still wait.

**Test.** `SetAsideRebuildsTest.aHoldMakesWayForAnApplyThatBuildsAFailedView`.

**Cost.** The hold is built again after each such `apply`.
